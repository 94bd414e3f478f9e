# N54-4: Beside a flood, one stalled job locked out its owner's other devices

State: fixed

Found by a model that wrote none of the code.

**Symptom.** Seven workers of one slot offered a kernel, which four owners flooded. One device of another owner had one job of 4 s, whose input was late or never arrived. That owner's other devices were refused for 21 to 24 s. This was a regression of N48-1's fix.

**Cause.** The floods enabled the second test of `CheckSubset`, in which the one stalled job counted in full and filled the reserve.

**Fix.** In that test, an owner with exactly one stalled job keeps 3 s of its share beside that job. The new job must fit there entirely, and the device that holds the stalled job cannot use it.
In single runs of the finder's script, the longest wait was then 0.6 s with a missing input. With an upload of 15 s it was 4.0 s, after the input's arrival (5.7 s before N48-1's fix).
N48-1's four real cases failed 7, 0, 0 and 0 jobs, against 7, 2, 0 and 0 with its fix alone.

Three variants were built. Each was simulated on 3 and 7 slots, with costs of 1 to 9 s and uploads of 3 and 5 s. In 20 bursts of equal jobs, all gave the former counts of certified and failed jobs.
In 40 mixed cases, every owner stalled one job and also flooded the kernel with short ones:

| Variant | Certified | Failed |
|---|---|---|
| Before | 2,734 | 64 |
| The stalled job counts for a third | 3,827 | 93 |
| 3 s of the share beside it (kept) | 3,373 | 70 |
| 1 s of the share, which holds no job of 0.5 s on seven slots | 3,143 | 67 |

**Limits.** Beside a flood, two or more stalled jobs of an owner still count in full. So does a single one against a job that exceeds 3 s of the share.

**Tests.** `TestOneStalledJobBesideFloodsRefusesNoShortJob`, and the rule workload `one-stalled-job`, in `internal/scheduler`.

**Cost.** Rules version 27, and the six further failures above, all beside stalled jobs of 3 s or more.
