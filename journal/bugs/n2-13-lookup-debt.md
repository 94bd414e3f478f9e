# N2-13: concurrent slow lookups locked an owner's reads out for minutes

State: fixed

A lead from a model that wrote none of the code. Another such model confirmed it on a real seat.

- **Symptom.** After 200 concurrent lookups that each waited 2 s, as they do during an index rebuild, the owner's bucket was 18 s in debt, which takes 36 s to repay.
- **Cause.** Each lookup was admitted while the bucket had tokens, and charged 100 ms afterwards, without a lower bound.
- **Fix.** The debt is at most 1 s, and a lookup that only waited for the index costs nothing. With only that, 1,000 concurrent reads on a slow disk still took over 60 s, so each budget also runs at most 8 lookups at a time.
- **Tests.** `TestConcurrentSlowLookupsLeaveABoundedDebt`, `TestLookupsDoNotQueueWithoutBoundAtASlowDisk`.
- **Cost.** A read that waits 2 s behind others of its owner is refused.
