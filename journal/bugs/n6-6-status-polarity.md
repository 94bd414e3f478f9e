# N6-6: "active" under "Sensor fault" counted as valid

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. The faulty readings were certified as an excursion.

- **Cause.** One list of valid words served all status columns.
- **Fix.** Columns of faults, of validity or quality, and of a probe's status each have their own list. A blank among confirmations is not valid.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "valid word with the opposite meaning".
- **Cost.** A bare `Alarm` under `Sensor status` needs `temperature_column`; `High alarm` does not.
