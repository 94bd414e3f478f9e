# N41-1: one silent seat slowed the search for an earlier run

State: fixed

Found by a model that wrote none of the code. If the own seat paused during the search, that read one job in 5 s, and `submit --resume` ended with a refusal after 60 s. K14's fix caused it.

**Cause.** Every read asked the same seat first, and the others only after 5 s.

**Fix.** A read first asks the seat that sent the latest proof. One that starts while at most one other runs asks the other seats after 1.3 s,
so a seat that answers just within 5 s is replaced too. On real processes, searches of 30 and 300 jobs take about 5 s beside a paused seat.

**Test.** `TestSearchLeavesASeatThatDelaysItsReads`.

**Cost.** Such a read that takes over 1.3 s and an ack timeout asks all seats.
