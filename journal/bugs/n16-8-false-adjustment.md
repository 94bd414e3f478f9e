# N16-8: unrelated text counted as an adjustment

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Spreading factor`, `Setpoint adjusted,5.0` and `Product,Salmon fillet Trim D 10 kg` were rejected, and no parameter overrode that.
- **Cause.** `isAdjustment` matched one word anywhere in the label or the value.
- **Fix.** A word with other senses, such as `gain`, names an adjustment only without another subject (`hasAdjustmentTerm`). With an unknown subject, a signed or fractional number is still rejected, and `temperature_column` resolves it. Numbers in a name, a month, a certificate's number and a value marked `applied` are none. An earlier attempt, which was built, let `temperature_column` override every adjustment and overlooked `Model,TL-30,Trim,-2.5`; neither was kept.
- **Test.** `TestRowsAboutOtherSubjectsAreIgnored`, `TestColumnsAboutOtherSubjectsAreIgnored` and `TestAdjustmentsThatResembleOtherSubjectsAreRejected`.
- **Cost.** An unsigned whole factor with an unknown subject is ignored. A bare `Slope (%)` is still an adjustment. [N16-11](n16-11-ordinary-metadata.md) has the measurements.
