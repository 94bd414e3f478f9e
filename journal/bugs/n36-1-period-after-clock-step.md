# N36-1: An audit's period omitted jobs after a step of the seats' clocks

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** All seats ran for a while with a clock that was 10 days off. An export of today then wrote 10 of today's 20 certificates and exited with 0, and `audit usage` called 10 jobs complete.
- **Cause.** `FindHeights` bisected on the wall time, which can decrease. One probe among the wrongly dated heights discarded all on one side of them.
- **Fix.** It reads every entry's time, and spans the period from its first entry to its last. If an entry in between is dated over a minute outside it, the command exits with 1 and names those heights. Auditing them silently would bill another period's jobs.
- **Test.** `TestPeriodOmitsNoEntryAfterAClockStep`.
- **Cost.** `--from` and `--to` read the whole directory, unless `--first-height` and `--last-height` narrow it. In a ledger of 61,834 jobs, finding a period takes 0.13 s instead of 0.04 (medians of three runs on 32 cores).
