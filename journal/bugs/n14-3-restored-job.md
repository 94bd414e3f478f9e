# N14-3: a restore made an archive's last jobs unreadable

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A job that was open at the restored archive's end gave exit code 75 for ever.
- **Cause.** `FindJob` treated pruned heights like a gap.
- **Fix.** It returns `ErrPruned`, so the job stays `archived`.
- **Tests.** `TestRestoredJobWithAPrunedOutcomeIsPruned`.
- **Cost.** The ack is served only once the next archive is restored too.
