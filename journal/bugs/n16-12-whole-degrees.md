# N16-12: whole degrees before a constant were rejected

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A battery level of 98 or a device ID of 117 rejected a log of whole degrees once a reading equaled `max_c`.
- **Cause.** `isSeparateConstant` ignored that the constant outlasted changes of the whole degrees, which a fraction would not.
- **Fix.** A constant of two or more digits is a separate cell after two such changes. One digit, 25, 50 and 75 remain under N6-8: a coarse sensor with an offset writes the same bytes.
- **Test.** `TestWholeDegreesBeforeAConstantAreRead`; the remainder is in `TestValidExportsThatNeedAParameterAreRead`.
- **Cost.** Unquoted decimals that are constant, unusual and in rows without their last cell are dropped.
