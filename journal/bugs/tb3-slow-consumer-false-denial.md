# TB3: a slow consumer of a feed got a false "pruned"

State: fixed

Found by a model that wrote none of the code.

**How it showed.** Three seats had pruned a backlog, three held it, and the seventh held only its start. A webhook that took 15 ms for each result got a gap event, and lost 1,940 of 4,501.

**Cause.** During a backlog only three seats confirm, here including the seventh. The others are asked again once the consumer has taken the queued ranges. The denial's timeout ran meanwhile, on the last failures of seats that were no longer asked.

**Fix.** That timeout runs only while all seats are witnesses, and a stopped witness's failure is forgotten.

**Test.** `TestSlowConsumerGetsNoDenialWhileThreeSeatsHoldTheRange`.

**Cost.** During a backlog, a denial comes after the queued ranges, as before, and up to 10 s later.
