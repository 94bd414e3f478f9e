# RG3: cold-chain ignored a time zone in words

State: fixed

Found by a model that wrote none of the code. Below `All times in Central European Time`, local times were certified as UTC.

- **Cause.** Only a listed word, an offset or a verb raised a doubt, and a header's `UTC` silenced it.
- **Fix.** A note needs `time_zone` if it has an unknown word or a signed number beside a word for time, a word in the form of a zone's name, or a sentence without any known word. All but the last also override the header. Remarks are checked for the same. The unit has the like rule.
- **Rejected.** Letting every unknown word rule out the default would reject each title with a company's name. So a zone that is a name of several words still reads as a title ([TD9](td9-face-value.md)), and the output lists `time_zone` as `assumed`.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `RG3`: 370 of 400 were wrong.
- **Cost.** Titles such as `Real-time monitoring report` and `Bergen/Rotterdam` need `time_zone`, unless the times have offsets. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
