# SD4: a slow upload that ends while all seats are down fails

State: partly fixed

Found by a model that wrote none of the code. All seats were down for 20 s, in which uploads of 600 KB at 128 kbit/s ended. All 20 jobs of 3 runs ended as `input_unavailable`. With three seats down, none did.

**Cause.** A relay without seats answers a complete job with `AnswerUnknown`. `Device.leaveRelays` then sets `needsSeat`, which only a renumbering clears. So the first seat that returns logs the request without its input.

**Fix.** The relay now says that it is unavailable before that answer, so [the rule of TJ3](tj3-outage-sends-slow-uploads-to-seats.md) keeps a slow upload at the relays. A worker of an earlier release sends only `AnswerUnknown`, and the job still fails.

**What failed.** Clearing `needsSeat` after a round in which no seat confirmed the denial did not save the job in the test below. The reason was not traced, and the change was dropped.

**Test.** `TestRelayThatReachesNoSeatReportsItselfUnavailable`. `TestSlowUploadThatEndsWhileTheSeatsAreDownIsCertified` runs the SDK in fake time against a fake relay that refuses the job, and against one that sends `AnswerUnknown`. The second stands for an earlier release, and is expected to fail.

**Cost.** One notice for each such job.
