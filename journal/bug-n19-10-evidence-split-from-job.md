# N19-10: an archive's end separated evidence from its job

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** With a user's kernel, only merged archives exported evidence that followed the first archive's end.
- **Cause.** Such evidence needs its job's assignment, which `prune` deleted once the outcome was archived.
- **Fix.** `prune` looks up the evidence above its last height, as far as an export searches back. If the archive lacks one, the job's assignment stays for the next archive.
- **Tests.** `TestPruneKeepsTheJobOfUnarchivedEvidence`.
- **Cost.** With a user's kernel, `prune` says to retry while those heights are unindexed.
- **Open.** Evidence that enters the log only after the `prune` is still split from its job (`TestPruneKeepsTheJobOfEvidenceThatIsLoggedLater`). A seat proposes it as soon as the outcome is final, so both commands must run in between. Waiting was only reasoned: evidence has no deadline, so no waiting time is sufficient.
