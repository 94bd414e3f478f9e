# N14-1: archives that do not overlap could not close a gap

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With the archives of 06d8b20, a wiped seat kept the heights from an open job's assignment to the archive's end as a gap.
- **Cause.** `prune` looked for the outcome in one archive only.
- **Fix.** Open jobs keep nothing if the next height is already pruned. The seat logs why a gap stays.
- **Tests.** `TestConsecutiveArchivesCloseAGap`.
- **Cost.** Such archives must be given newest first, or repeatedly.
