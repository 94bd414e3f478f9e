# Backfill stopped after eight fragments if its only source had many gaps

State: fixed

Suspected by a model that wrote none of the code, and confirmed by the test.

**Cause.** [A peer's budget of eight fragments](../backfill.md) was renewed only by a new gap or a restart. An honest peer needs one for each of its own gaps.

**Fix.** The budgets are also renewed when one is exhausted and nothing has arrived for a while: n² × 250 ms for the nth renewal. So 100 fragments take about
three minutes (computed). The timeout of a turn [also grows](h4-snapshot-on-slow-link.md), so that many unfillable gaps do not hide an older one.

**Tests.** `TestBackfillTakesAllFragmentsOfItsOnlySource` and `TestLiarsFragmentAPermanentGapEverMoreSlowly`.

**Cost.** A liar that alone holds a gap's entries can add about 800 small segments in a day, and 5,800 in a year (computed), instead of eight.
