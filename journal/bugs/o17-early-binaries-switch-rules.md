# O17: five early binaries switched the rules without an amendment

State: fixed

Found by a model that wrote none of the code. In epoch 0, five seats that were restarted with the next build converted their data and certified jobs.

**Cause.** The conversion with all seats stopped, which exists for f4794be, accepted any earlier rules.

**Fix.** It applies only if the manifest, the marker and the snapshot have no rules but version 1 and the build's own. Any other seat waits in the phase `joining`.

That closed the only way in which `dev` opened a directory of 06d8b20, and that way had needed epoch 0 and an idle log. `dev` holds all keys, so it appends the amendment to the stopped log itself.
Replaying the WAL was rejected, since it needs the old rules. Instead the scheduler adopts the ledger's records above the snapshot: principals, device heads, open jobs and evidence counts.
A kill can leave confirmed entries in the WALs alone, so `dev` refuses if a recent block may have caused a record that no ledger holds.

**Tests.** `TestEarlyBinaryWaitsForTheAmendmentAndSaysSo`, `TestDirectoryThatALaterReleaseConvertedNeedsAnAmendment`, `TestDevUpgradesTheAmendedRelease`, `TestDevKeepsADirectoryWhoseLedgersLackConfirmedJobs`.

**Cost.** An upgraded `dev` directory has one more epoch. A manifest that 06d8b20 assembled must be started with that build, and then upgraded.
