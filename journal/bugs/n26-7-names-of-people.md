# N26-7: people with lowercase or non-Latin names counted as sensors

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Recorded by` with `Jan de Vries` and `Piet van Dam` gave "export one sensor".
- **Cause.** A name with a word that was not capitalized counted as a device.
- **Fix.** Such a column is rejected only if a cell has a word for a sensor, or the readings differ with it ([N26-3](n26-3-merged-sensors.md)).
- **Test.** `TestPeopleAndShipmentStagesAreIgnored`.
- **Cost.** Two thermometers with such names are merged if they follow each other without an abrupt step. People with such names need `temperature_column` if otherwise steady readings jump by 3 degrees at each change of name.
