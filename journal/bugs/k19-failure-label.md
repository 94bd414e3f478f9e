# K19: one replica could change a failure's label

State: partly fixed

Known from [the design of the labels](../failure-labels.md). One owner's vote or report turned `input_unavailable` into `deadline_exceeded`, and one forged vote turned that into `no_agreement`.

**Fix.** `no_agreement` takes three votes beside the most common output, so two honest owners differ. `deadline_exceeded` takes the word of the device's owner or of three owners.
A plain threshold would mislabel ordinary faults, such as two votes while only two owners have a worker. So from rules version 18, fewer suffice if they outnumber the runs that lack the input, and the device's owner breaks a tie.
One faulty owner of three, or two of four, cannot then claim an input that never came (`TestOneOwnerCannotChangeAFailureLabelOnASmallFleet`).

**What cannot be fixed.** Two false reports among three runs give the same log as two true ones beside a failed link (`TestFaultyMajorityCannotChangeAFailureLabel`, expected to fail).
An owner whose vote is indispensable also chooses between two true labels, by forging or withholding it. A user's kernel that can no longer reach three equal votes fails early, as before.

**Tests.** `TestTwoOwnersCannotChangeAFailureLabel` tries 16 pairs of faulty actions for each label. `TestTwoVotesShowTheInputIfNoHonestWorkerLacksIt` covers the ordinary fault.
`TestDeadlineLabelsTheFailure` required `no_agreement` from one forged vote, which was the bug; it has four differing votes instead.
`TestInputStatesLabelAFailureWithoutVotes` likewise let one report outweigh two runs; it has two reports, or that of the device's owner.

**Cost.** Rules versions 14 and 18. A job whose input reached one rival's worker of three is `input_unavailable`. A job with two differing votes and five unfinished runs is `deadline_exceeded`.
