# Y6: a few undercharged jobs got other owners' jobs refused

State: partly fixed

Found by a model that wrote none of the code. One owner kept two jobs of 50 ms open that ran for 2 s, and two thirds of the other owners' jobs were refused on 320 idle slots.
This entry covers admission, for any kernel. The PNG's charge is a separate fix.

**Cause.** Those runs set each worker's slowdown, and admission then treated the fleet as oversubscribed for every owner.

**Fix.** The speed meter keeps sums for each device owner, and caps the two slowest at 4 times the ratio of the others. That does nothing while the others are idle, and one
owner's runs must still be able to show shared cores. So the log also measures how long each owner's jobs go without a vote. The declared slowdown limits an owner's reserve
and open cost only if its own jobs, or those of three owners, were slow.

**What failed.** Letting the observation decay by time alone forgot a real shortage during runs of 15 s, and long jobs failed on two cores. It decays only with certified jobs, or while the owner has none open.
On busy machines the log itself delayed the honest jobs, which confirmed the slowdown, and 42 of 150 were still refused. Ignoring the first 0.5 or 1 s of each delay failed jobs on shared cores.
Instead, no slowdown limits the fleet below 1.5 s of open cost (`TestSlowLogConfirmsNoSlowdownOfUnderchargedJobs`). Undercharged jobs that declared more than that still caused 3,928 refusals in the model.
So each job records the ordering time that its own seat measured, up to 1 s, and the observation leaves that out (`TestManyUnderchargedJobsOnASlowLogRefuseNoOtherOwner`).

**Limit.** Only a submission that uploads before its ack, as the SDK's do by default, carries that time. Others can still be refused, which that test shows as an expected failure.

**Tests.** `TestUnderchargedJobsRefuseNoOtherOwner`, with two owners whose runs take 40 or 200 times their cost, and `TestSlowRunsOfTwoOwnersAreCappedByTheOthers`.

**Cost.** Rules versions 14, 16 and 18. On a fleet that only one or two owners overload, another owner's first burst is admitted as at a slowdown of 2. The pool still follows the declared slowdown.
