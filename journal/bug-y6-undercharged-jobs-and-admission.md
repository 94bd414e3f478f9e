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
Instead, no slowdown limits the fleet below 1.5 s of open cost (`TestSlowLogConfirmsNoSlowdownOfUnderchargedJobs`). Undercharged jobs that declare more than that, together with such a slow log, can still cause refusals:
3,928 in the model, where two owners declare 1.8 s and the log takes 300 ms longer (`TestManyUnderchargedJobsOnASlowLogRefuseNoOtherOwner`, expected to fail).

**Tests.** `TestUnderchargedJobsRefuseNoOtherOwner`, with two owners whose runs take 40 or 200 times their cost, and `TestSlowRunsOfTwoOwnersAreCappedByTheOthers`.

**Cost.** Rules versions 14 and 16. On a fleet that only one or two owners overload, another owner's first burst is admitted as at a slowdown of 2. The pool still follows the declared slowdown.
