# N13-9: without a relay, an upload of over 8 s failed its job

State: fixed

Found by a model that wrote none of the code. With the own seat down, 1.5 MB at 1 Mbit/s failed 3 of 3 times.

**Cause.** Three copies started before the rate was known. A replica also asked only one holder every 4 s, so it found a single copy too late.

**Fix.** [Copies that would all be late](n13-1-second-interruption.md) yield to one, and no further copy starts beside it. Without a relay, a replica that has waited for seconds asks the first three holders in
each interval, within its budget of pulls. The script now certifies 3 of 3 jobs. The canceled copies and the wait for the pull still take several seconds of the deadline.

**Tests.** `TestCopiesThatWouldAllBeLateYieldToOne`, `TestReplicasSoonPullTheOnlyCopyOfASlowUpload`.

**Cost.** Up to three more pulls in each interval of such a task.
