# N16-5: fault and status columns escaped their rules

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Dock sensor fault` = 1, `USB probe connected` = no and `Trip status` = Stopped were ignored beside false readings.
- **Cause.** One word for a download interface made any fault column an alarm, and a journey's status was a remark.
- **Fix.** Only the connection of the interface itself is exempt. A journey's status that lasts exactly as long as an abrupt excursion must name a stage or a cause.
- **Test.** `TestColumnsAboutTheMeasurementAreRejected`.
- **Cost.** An unknown stage in that position needs `temperature_column`.
