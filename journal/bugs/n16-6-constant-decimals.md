# N16-6: constant decimals before a setting hid an excursion

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Rows of `8,5` before `Setpoint` were read as 8, without an excursion.
- **Cause.** That branch of `isSeparateConstant` ignored `affectsExcursion`.
- **Fix.** A constant that would change an excursion is rejected under any name, unless the whole degrees change at least twice while it does not.
- **Test.** `TestConstantThatDecidesAnExcursionIsRejected`.
- **Cost.** A valid log of the same bytes needs `decimal_separator=point`.
