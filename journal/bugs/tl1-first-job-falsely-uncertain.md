# TL1: a gateway failed a used device's first job as "may have run", although it never ran

State: partly fixed

Found by a model that wrote none of the code.

**How it showed.** The seats had pruned a device's two earlier jobs. A gateway with a new store failed its next job, if that waited 20 s for its enrollment or 40 s for a quorum.

**Cause.** [TF3](tf3-first-key-runs-twice.md)'s fix asks whether the seats may have pruned since the request was first sent, and counted the whole wait for the enrollment.
The seats also understate the age of what they pruned: they give that of the next entry, by a log clock that omits outages.

**Fix.** If five seats deny a request as unauthorized soon after it was sent or last denied, it has not run, so the time counts from that denial. "Soon" is TF3's 12 s and 28 round trips.
The time is not cleared, since a copy in transit can still enter the log. A denial after a longer silence changes nothing, since the key may have been valid in between.

**Still open.** During an outage no seat denies the request, so the job still ends as "may have run". The wall clock would give the true age, but a step of it would run a job twice.
Comparing the pruned height with a height from before the request needs new fields in the device protocol, which was not tried. `TestPrunedAgeCoversAnOutageOfTheLog` is expected to fail.

**Test.** `TestResubmitThatWaitsForItsEnrollmentHasNotRun`.

**Cost.** By reading, a job can run twice if, between two denials, its key is enrolled, it runs, its ack is lost and the key is replaced; and then another writer moves the head, the seats prune both, and the first key is enrolled again.
