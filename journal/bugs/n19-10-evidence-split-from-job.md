# N19-10: an archive's end separated evidence from its job

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With a user's kernel, only merged archives exported evidence that followed the first archive's end.
- **Cause.** Such evidence needs its job's assignment, which `prune` deleted once the outcome was archived.
- **Fix.** `prune` looks up the evidence above its last height, as far as an export searches back. If the archive lacks one, the job's assignment stays for the next archive.
  Evidence has no deadline, so no waiting time covers what is logged later. But the scheduler knows the only ended jobs about which the log can still record any: those with an unrecorded forgery, and those with a run that has yet to vote. `prune` keeps these too.
  It waits up to 2 s for the ledger to reach the scheduler's height, since evidence may be applied but not final. If the two still disagree, it keeps every height that an export would search.
- **Tests.** `TestPruneKeepsTheJobOfUnarchivedEvidence` and `TestPruneKeepsTheJobOfEvidenceThatIsLoggedLater` in `internal/ledger`; `TestAccusableJobsAreListedUntilTheirEvidenceIsRecorded` in `internal/scheduler`. The second was an expected failure with no scheduler, and now supplies the scheduler's answer.
  On real processes, a mock worker held a shadow run's vote until after `archive` and `prune`, and then forged it. The two archives gave both evidence files; without the fix, one.
- **Cost.** Only with a user's kernel. `prune` says to retry while those heights are unindexed. A forgery that never gets its record, or a stalled log, keeps up to the last 32,768 heights, and for the former `prune` reads them. No replicated rule changed.
