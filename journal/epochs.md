# Crossing epochs

## The problem

A leaked seat key, a cheating member, a new contract or new rules each meant a new consortium, and enrolling every device again. An amendment
may pause acks for 1 s, and an upgrade for 5 s. Neither may weaken the arguments for consensus and block availability, which assume one set of keys.

## Options

Only the chosen ones were built. The others failed on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The DAG | A new DAG and WAL from the last snapshot. | Continuing it. Seats learn of the last commit in different rounds, so a block's validity would depend on a commit, and availability must not. |
| The last checkpoint | Sign it only after all earlier ones are final and synced. | Signing at once. Two liars can then complete the last checkpoint, withhold earlier signatures, and leave outcomes that no key can ever sign. Markers in the log would fix that too, for another pass through it. |
| The seat | Rebuild only the engine, the mesh and the finalizer. | Restarting everything, as an upgrade must. Every device would reconnect and fail over at once. |
| The state | Always restore it from the snapshot. | Keeping it in memory is faster, but a second path that could diverge. |
| The first block | Sign at once if the process is older than the epoch. | The usual start takes 400 ms. Always signing at once makes a wiped or restarted seat sign twins. |
| Manifests | Immutable, with a shared list of proven epochs. | A separate chain type would break programs that pass their founding manifest to `certificate.Marshal`. |
| A departing owner's jobs | Refuse new ones, and wait for the open ones. | Failing them breaks the promise to an honest owner that leaves. |

## Wrong guesses

- A WAL without the recovering mark seemed to prove that its seat had signed nothing in the next epoch. But a seat can enter that epoch first, lose its disk,
  and recover in the old one from peers that have not switched. Hence the `signed-epoch` file.
- Dropping only retired keys' votes seemed enough. New rules can change a kernel's output, which would make honest votes contradict each other.
  So an upgrade drops all votes, and evidence must be of one epoch.
- A device cannot simply reject every proof of an older epoch, since a resumed job may really be that old. Three current seats can vouch for one.
- The upgrade test's second build raised only the rules version, and kept the snapshot's version. That hid that `scheduler.Restore` refused every earlier version but 1,
  so no real next build could have been staged. It now reads a range of versions, and a recorded snapshot with open jobs holds later builds to that.
  The conversion with all seats stopped had relied on that refusal, and now checks for jobs itself.

## Measurements

All ran on one shared 32-core machine. [`measure-amendments.sh`](patches/measure-amendments.sh) replayed 22 s of `peak` at 1,500 jobs/s on 35 workers, with timed compute.
Each run certified all 33,000 jobs without a refusal.

| Amendments | Longest gap between acks | Load average |
|---|---|---|
| 4, on an earlier build; the last came after the load | 105 ms | 36 |
| 4 | 143 ms | 36 |
| 0 | 38 ms | 39 |

A later series used `peak` at 100 jobs/s on 7 workers, on three cores that other programs also used, at a load average of 150 to 210. Runs with and without amendments
alternated, and each certified all 2,200 jobs. The longest gaps were 703, 561 and 884 ms with four rotations, and 109, 115 and 112 ms with none.

`TestStagedUpgradeUnderLoad` first kept the snapshot layout. With 12 open jobs, one seat down and one unstaged, the switch of binaries paused
acks for 585, 1,645 and 858 ms, at a load average of 39. Its plain amendment took 614 ms once, and less than 150 ms twice. The seats had then just started,
which probably made them take the 400 ms start.

With a changed layout, and [a patch](patches/measure-ack-gaps.patch) that starts three jobs every 400 ms, the test ran ten times on those three busy cores. Each gap includes up to 400 ms between jobs.
Gaps of up to 1.2 s also occurred without a switch, and one plain amendment fell into such a gap.

| Upgrade from | Gap between acks at the switch |
|---|---|
| Epoch 0 | 2,397, 2,205, 2,454, 1,213 and 2,448 ms |
| Epoch 1 | 1,912, 1,115, 1,528, 1,375 and 2,036 ms |

The simulator passed seeds 1 to 5,000 with amendments, on an earlier version of the scheduler.

## Retired keys

A review found four problems, whose tests and later fixes are in [K2](bugs/k2-retired-keys.md). The first three need five keys of an ended epoch.

| Finding | Result |
|---|---|
| `GetJob` and `FindJobs` accepted a proof of an ended epoch from one seat. So did the query for a device's head. | Fixed: three seats must send each checkpoint of an epoch with three or more retired keys. Applying that to every ended epoch, as the review's test does, would hide the jobs that only one owner has not pruned after any amendment. With two retired keys and two liars, a forgery still lacks its fifth signature. |
| A signed draft that was never enacted proves a false next epoch, and both verifiers accept its certificates. | Documented. A verifier with only the founding manifest has nothing that tells the two proofs apart. Checking the draft's expiry fails, since the forger signs the checkpoint's time. |
| The enacted amendment can be proven at another height. A process that learns that proof first rejects the real one. | Documented, with a stored `epochs.json` as the remedy. Keeping both proofs would make an epoch's base height mutable, on which snapshots and the mesh's protocol name depend. A signature of the new keys on the proof would help only if five of them are new. |
| A rotation keeps the enrollments that the leaked key made. | Documented, and `owner rotate-keys` says so. The log cannot tell those from the owner's own, so dropping them would revoke all its devices. |

Writing "the old key can change nothing more" exposed a fifth problem. The log defers the entries of an author that exceeds its budget, and the seat proposes them again,
without knowing who signed that block. So a leaked key could fill the real seat's queues with votes and enrollments, which the new key then signed. A seat that had any of those deferred
now drops both queues when its key changes. Its real votes in them are lost too, which other replicas cover, and an `enroll` in progress fails and must be repeated.

`internal/e2e/epochcrash_test.go` kills all seats at an epoch's end, and deletes data directories.
