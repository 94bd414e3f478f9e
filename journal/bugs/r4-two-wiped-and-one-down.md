# R4: two wiped seats do not recover while a third is down

State: open

Found by a model that wrote none of the code. Six seats were connected. Two stayed `recovering` and four `stalled`, although the operations page asked only for five other running seats.

**Cause.** A recovering seat's answer does not count toward the five that a fence needs.

**Safety forbids a fix.** Let X and Y be wiped, D down, and let A, B, L and M all report the same last commit. Two histories lead there:

1. All are honest, and that commit is the last.
2. L and M lie. While A and B were disconnected, X, Y, D, L and M acked further jobs.

X, Y, A and B have the same disks and get the same messages in both. If they continue in the first, they also continue in the second, where X and Y sign rounds and heights
a second time, and acked jobs are lost. D is the only honest seat that knows, so they must wait for it. The log continues by itself when D returns.

The documents now say that the five answers must come from seats that are not recovering themselves.

**Tests.** `TestWipedSeatsWaitForTheOnlyHonestWitness` stages the second history. The attempted fix let a wiped seat resume with four answers. R4's case then recovered, and this test failed on a second signature.
`TestLogContinuesWithFourWholeDisks` shows the wait as an expected failure.
