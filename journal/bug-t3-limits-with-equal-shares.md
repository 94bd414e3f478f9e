# T3: the scheduler's tests had weaker limits with equal shares

State: partly fixed

Found in the commit history by a model that wrote none of the code. The earlier limits are restored, and the weaker ones stay as bounds where the earlier ones fail.

| Limit | Result |
|---|---|
| No refusal of the subject in any random scenario | Passes on the tests' seeds. In 100 seeds each, only conservation seed 81 has any, of an owner beyond its share. |
| No refusal under a growing flood, or after a commit gap of 1 s | Passes |
| A p99 of 150 ms under pulses with withholding | Passes |
| No refusal after a gap of 2 s | Expected failure |
| A p99 of 150 ms under other pulses, and under a growing flood (194 ms) | Expected failures |
| 3.2 transfers a job at three times the capacity | Expected failure |
| The bound on latency in every random scenario | Expected failures for four named seeds, instead of any 6%. Isolation seed 15 (128 ms against 123) passed with rules version 13. |

Apart from the two isolation seeds, each failure concerns the owner that is beyond its share. Its refusals after a gap need a larger pool, and [T4](bug-t4-open-work.md) needs a smaller one, so the pool is unchanged.
No attempt was made on latency.
