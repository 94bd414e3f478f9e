# N1-2: one owner could stop all seats with a signed but unstaged upgrade

State: fixed

Found by a model that wrote none of the code. One POST to the owner's own seat enacted the draft. All seven seats then waited for each other instead of exiting.

**Cause.** Only `manifest submit` checked the staging. A seat that must stop asked its peers for the proof, but no longer answered them.

**Fix.** The log accepts later rules only once five authors have proposed them. A seat proposes them only if it has staged a file that it can execute, and then repeats any other seat's proposal.
Requiring seven would give each liar a veto. A check in `manifest sign` was rejected, since it runs where the root key is, without the seat. A stopping seat serves proofs until a second after three peers have answered.

**Limits.** Two of the five claims may be false, so two honest seats can still be made to stop until their owners start the new binary. 06d8b20 enacts the upgrade to this release without the rule. The steps therefore put the signatures after the staging.

**Tests.** `TestNewRulesNeedFiveProposers`, `TestSeatsThatAllStopDoNotWaitForEachOther`, `TestOnlyAnExecutableFileCountsAsStaged`.

**Cost.** 14 bytes in a snapshot, and one more commit before an upgrade. It cannot be submitted through an unstaged seat.
