# What the fixes since adaefac2 cost together

Each bug's entry has its own cost, mostly from reading. [Removing direct certificates](bugs/fo1-direct-certificate-contradicts-log.md) was measured alone.
This is adaefac2 against 4859e2f1, which has nearly all fixes, on 32 idle cores. The builds ran in turn, three times each, on seed 42.

| Scenario | adaefac2 | 4859e2f1 |
|---|---|---|
| `busy-links`: honest p99 in ms, with a floor of 108 to 121 | 216, 228, 230 | 238, 212, 229 |
| `seat-cpu`: the busiest seat's µs for a job | 193, 196, 194 | 188, 188, 188 |
| Its p50 / p99 | 43/381, 43/188, 35/142 | 35/124, 33/110, 29/96 |
| `seat-outage`: the worst second's p99 | 38, 28, 24 | 26, 25, 27 |
| `cold-start`: p99 | 231, 67, 97 | 64, 108, 90 |

None is slower beyond its spread. The attacked, saturated and full-size cases were not run, nor was the gateway's HTTP path.
