# N16-1: a capitalized fault passed as a name

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Channel 1,Open Circuit` was ignored, and the faulty readings were certified. This was a regression of N10-4's fix.
- **Cause.** Any capitalized value under a key for a name was exempt from `reportsFault`.
- **Fix.** Only the name of a party, a location or the goods is exempt (`namesConsignment`). A channel's value must also report no condition, which covers K11's `Channel 1,open`.
- **Test.** `TestRowsAboutTheMeasurementAreRejected`.
- **Cost.** A channel or a vehicle that is named with a word for a fault needs `temperature_column`.
