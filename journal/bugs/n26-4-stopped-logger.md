# N26-4: the status of a stopped logger explained an excursion

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Temp stopped`, `No battery` or `Alarm stopped` beside a step from 4.5 to 21 °C was read.
- **Cause.** Words such as `no` and `stopped` could qualify any known subject.
- **Fix.** They explain an excursion only beside a machine, as in `Compressor stopped`, or in a verdict on the limits.
- **Test.** `TestStatusOfAStoppedLoggerDoesNotExplainAnExcursion`.
- **Cost.** `Alarm off` beside exactly an abrupt excursion needs `temperature_column`.
