# N16-9: a quantity with an unlisted unit was taken for a probe

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `shock_g`, `power_kw` and `Speed (kts)` were rejected as possible temperatures.
- **Cause.** `mayNamePosition` took any unknown last word for a position.
- **Fix.** `mayBeUnit` decides by the quantity. After a property such as a speed, only a known position is one. After an object such as a battery, a symbol or a plural is a unit.
- **Test.** `TestColumnsAboutOtherSubjectsAreIgnored`.
- **Cost.** A second probe whose name is a property and an unknown word is ignored; the named temperature column is still the one that is judged.
