# N28-2: `manifest submit` failed for an amendment that had been enacted

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Of several commands for one draft through one seat, one succeeded. The others exited 1 with "draft it again".
- **Cause.** The seat checks one proposal a second, so it checked the later ones in the next epoch. The command returned its first proposal's error without another poll.
- **Fix.** After that error it polls the seats again ([for how long](n32-2-concurrent-upgrade-submit.md)), and reports the amendment that they have enacted for the epoch, if any.
- **Test.** `TestConcurrentSubmissionsOfOneDraftSucceed`.
- **Cost.** A refusal takes longer; see N32-2.
