# S4: `FindJobs` omitted jobs without a flag

State: fixed

Found by a model that wrote none of the code. A search that met a corrupt chunk returned about 890 of 900 jobs as a complete list.

**Cause.** The gaps were sampled before and after the search. The search opened one, and the backfill closed it in between.

**Fix.** The ledger returns the gaps that the search itself saw. A job's lookup had the same window, and records them too.

**Test.** `TestSearchFlagsAGapThatOpensAndClosesWhileItRuns` in `internal/seat/deviceapi`.

**Cost.** None.
