# K19: one replica could change a failure's label

State: partly fixed

Known from [the design of the labels](failure-labels.md). One owner's vote or report turned `input_unavailable` into `deadline_exceeded`, and one forged vote turned that into `no_agreement`.

**Fix.** `no_agreement` takes three votes beside the most common output, so two honest owners differ. `deadline_exceeded` takes the word of the device's owner or of three owners.
A plain threshold would mislabel ordinary faults, such as two votes while only two owners have a worker. So fewer suffice where too few other runs exist to contradict them.
Only there can one owner still decide the label: the log then has no better evidence.
`TestOneOwnerCannotChangeAFailureLabelOnASmallFleet` shows that with three owners' workers, and is expected to fail. A user's kernel that can no longer reach three equal votes fails early, as before.

**Tests.** `TestTwoOwnersCannotChangeAFailureLabel` tries 16 pairs of faulty actions for each label. `TestTwoVotesShowTheInputIfNoHonestWorkerLacksIt` covers the ordinary fault.
`TestDeadlineLabelsTheFailure` required `no_agreement` from one forged vote, which was the bug; it has four differing votes instead.

**Cost.** Rules version 14. A job with two differing votes and five unfinished runs is `deadline_exceeded`.
