# N16-10: ordinary states counted as sensors or faults

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Power On` and `Power Off`, `Measured by` with two people, and the status `Defrost on` beside an excursion were rejected.
- **Cause.** Each cell had to consist of listed states, and a cause of an excursion could have no qualifier.
- **Fix.** A state may repeat its subject, be negated or be a participle (`isStateText`). Under a name such as `Power source`, it may be any word but a position. `Measured by` follows the rule of `Recorded by`. A cause may have a phase such as `on` or `cycle`. Other unknown words remain under N10-7.
- **Test.** `TestColumnsAboutOtherSubjectsAreIgnored`.
- **Cost.** Two thermometers that are named like people under `Measured by` are merged, which is W5's remainder.
