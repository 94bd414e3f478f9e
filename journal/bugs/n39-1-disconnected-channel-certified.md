# N39-1: a disconnected channel's readings were certified

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Channel 2,Disconnected` above `Channel B Temperature`, or `Channel B,Not connected` above `Temperature II`, gave a certified excursion to 21.5 °C (KERN-8).
- **Cause.** A fix of [N34-9](n34-9-unused-channel-layouts.md) took `Disconnected` for an unused channel, and letters for indexes. It recognized the channel in a column's name only by the same digit or letter.
- **Fix.** That change is undone, so these rows reject the log under an unnamed column too.
- **Test.** `TestDisconnectedChannelThatMayGiveTheReadingsIsRejected`.
- **Cost.** A valid log with such a row needs `temperature_column` again.
- **Open.** The older rule of N26-6 has the same gap: `Channel 2,Not connected` is ignored above a first column whose name lacks the digit, such as `Channel B Temperature`. Two fixes were built and undone. Removing the rule rejected 11 more valid logs of [the gate](../cold-chain-gate.md), and no suspect one. Limiting it to column names of known words changed no log of the gate and rejected `Second probe`, but still read `Channel B Temperature` and `External Temperature`, and would reject any column that is named after unknown goods (reasoned). `TestUnusedChannelThatTheColumnNamesIsRejected` is an expected failure.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_lines` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
