# T3: the scheduler's tests had weaker limits with equal shares

State: partly fixed

Found in the commit history by a model that wrote none of the code. The earlier limits are restored, and the weaker ones stay as bounds where the earlier ones fail.

| Limit | Result |
|---|---|
| No refusal of the subject in any random scenario | Passes on the tests' seeds. In 100 seeds each, only conservation seed 81 has any, of an owner beyond its share. |
| No refusal under a growing flood, or after a commit gap of 1 s | Passes |
| A p99 of 150 ms under pulses with withholding | Passes |
| No refusal after a gap of 2 s | Passes from rules version 18; 322 before |
| A p99 of 150 ms under other pulses, and under a growing flood (194 ms) | Expected failures |
| 3.2 transfers a job at three times the capacity | Passes from rules version 30 |
| The bound on latency in every random scenario | Expected failures for four named seeds, instead of any 6%. Isolation seed 15 (128 ms against 123) passed with rules version 13. |

Apart from the two isolation seeds, each failure concerns the owner that is beyond its share. After a gap, an owner's part of the pool grows by what it would have certified in that time, which is at most 2 s.

| Attempt at latency, not kept | Result |
|---|---|
| Half the burst of the borrowed class | The p99 under pulses is 228 and 584 ms, against 269 and 579. |
| Best-effort once an owner's open work exceeds its slots and 2 s of its certified rate | 239 and 695 ms. It meets the limit on transfers, but isolation seed 11 fails. |
