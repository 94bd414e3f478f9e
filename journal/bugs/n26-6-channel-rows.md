# N26-6: ordinary channel, probe and calibration rows were rejected

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Channel 2,Not connected`, `Channel 1,Smoked Salmon` or `Sensor,No. 12345` "may mark readings as invalid".
- **Cause.** Any negation, participle or word such as `on` counted as a condition, whichever channel it described.
- **Fix.** A value of known words is a name, whatever its form. A row is ignored if the selected column names another channel, or if it says that a channel beyond that column has no probe (`channel.go`). A digital input may be open, and a cooling circuit is no fault.
- **Test.** `TestOrdinaryRowsAboutChannelsProbesAndClocksAreIgnored` and `TestChannelRowAppliesOnlyToItsOwnColumn`.
- **Cost.** An export of only a disconnected second channel, in a column without its index, is read. Names with an unknown participle or a word for a fault, such as `Channel 1,Open Display`, still need `temperature_column` (N10-7).
