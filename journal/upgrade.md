# Upgrading the rules

## The problem

Builds with different schedulers all claimed rules version 1. Three seats of f4794be beside four of 6c68c49 stalled without a warning.
Finishing that upgrade made seats replay their WALs under the other rules and sign pending heights again, which recorded evidence
against three honest owners. The changelog's advice, to stop the load first, was checked by nothing.

An idle log does not stand still. It makes a round every 250 ms and a checkpoint with a state digest every 10 s, and that digest depends
on the build. Seats stop at different moments, and one may have been down for a day or have lost its disk.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Start epoch 1 | Released verifiers accept only epoch 0, so every device would need the upgrade too. |
| Discard the WAL and start a new DAG from the snapshot | A seat forgets its rounds, and would need a second recovery mechanism. |
| Each seat converts its own snapshot at its start | A seat that stopped earlier converts an older state and signs a wrong checkpoint. If three convert and four cannot, neither build has a quorum, for good. |
| Switch at a commit that holds five seats' markers | Seats must sign blocks before they know that the upgrade can succeed, and the commits before the switch need the old rules. Amendments can do this, since their old build will know where to stop. |
| Announce first, and convert once five seats are settled on one height | Chosen. |

## Why it is safe

Every commit lies in the history of a leader that five authors confirmed two rounds later. Any five seats include an honest one of those,
and its WAL holds that history. So a seat checks only its own WAL, up to two rounds below its newest block: no undelivered block has a submission,
an enrollment or evidence, and no block's median clock reaches the next snapshot point. Its snapshot must have no jobs, so no old kernel's vote
can meet a new one. If five seats pass on one height, **no seat at all** has signed a higher checkpoint. The check needs no scheduler and no commit rule.

The other two seats therefore join with the first snapshot of the new rules. There is one exception: Byzantine seats can relay the new blocks to
a seat that was left running, which then signs checkpoints under the old rules. It signs at most one for each round in its WAL beyond the base. It stores
that bound, joins above it, and never signs at or below it. Its old kernels' votes cannot be taken back, so the steps say to stop every seat.

The DAG and the WAL continue, so recovery prevents two blocks in one round as before. A seat's conversion is one atomic file, a WAL header that
f4794be refuses. A new version of the snapshot *file* would not have worked: that build takes it for corruption and starts anyway.

An announcement binds nobody, since its seat may go back to the old build. If one or two seats converted meanwhile, the other five go on and settle on a later
height. The mesh's protocol name includes the base height, so those seats cannot connect, and after a restart they join by snapshot. If three converted, the old
build has no quorum and signs nothing. The first version of the check used the highest round in the WAL. A seat that went back could then become unsettled
just by receiving a block, and strand the three. The check now uses the seat's own newest block.

## Mixed builds

[`mixed-builds.py`](patches/mixed-builds.py) kills random groups of seats and workers 12 times and starts them with either build, after 15 ms to 4.5 s.
It also submits jobs with the old CLI and wipes one seat. Then it follows the upgrade steps. Both builds have [a patch](patches/mixed-builds.patch)
that logs each signed checkpoint and each block that a peer verified, and takes a snapshot every 2 s.

| 40 seeds | |
|---|---|
| Heights and rounds signed, by seat | 59,346 |
| Of those, with two digests | 0 |
| Evidence records, or diverged seats | 0 |
| Starts of the old build that a converted directory refused | 289 |
| Runs that repeated the steps with the old build | 19, one of them twice |
| Runs that ended with seven ready seats and a certified job | 40 |

The first patch logged blocks when they were signed, and 6 of 8 runs showed a round twice. In each case the first block's digest was in no WAL: a stop had
come between the signature and its sync, so the block was never sent.

With unpatched binaries:

| Order | Result |
|---|---|
| Four old seats, three new | No seat is ready, jobs are refused, and `status` shows both versions. |
| Five new, two old | The five certify the old CLI's queued job, which the old verifier accepts. The two are named in the log, and join after their upgrade. |
| An old worker with a new seat, and the reverse | No link, and the worker logs why. |
| Old after new | It exits with `snapshot version is 2`. |
| `dev` stopped directly after a job | The new build refuses with the steps, and the old build starts again. |
| Data of 3f1d187 | Refused as a build before the first release. That build starts again. |
| Settled data of 6c68c49 | It has f4794be's snapshot layout, and is upgraded like it. |

## The live upgrade from 392890d

The tests opened that release's files, and upgraded this build to a patched copy of itself. Nothing had run the release's own seats, workers and SDK against
this build, although the votes, the certificates and the job's path have all changed since.

**Method.** `TestLiveUpgradeOfThePreviousRelease` builds 392890d from the repository's history, and fails in a checkout that lacks it. That binary founds a
consortium of seven separate owners and writes all configuration files. One load program is built with both SDKs. It is killed with its open jobs, and the new one takes over
its directory: before the upgrade on most devices, and after it on one. The owners then follow the changelog. The second case adds an earlier amendment, a pinned kernel, kept inputs,
a seat that dies just before the drain, a seat that has not staged, and an acked job that gets its input only in the new epoch.

At the end, the ledger of the seat that was down must hold each queued job exactly once, certified, under the ID of its ack, with no failed or open job and no evidence.
Each certificate that a device stored, and each that the ledger exports, must verify in Go, JavaScript and Python.

```sh
go test ./internal/e2e -run LiveUpgrade -v -upgrade-concurrency 8
```

At f472bf82, on three shared cores with 8 open jobs on each device, the two cases had 175 and 381 certified jobs, and none failed. That is a light load, which the cores bound.

| Found | Cause | Change |
|---|---|---|
| Three accepted jobs ended as `deadline_exceeded`. | One seat died 2.7 s before the drain, and its worker had runs. All other workers were draining, so none could take them. The steps said to wait until no job is open, which was the jobs' deadline. | Enact the amendment after 5 s at the latest. Open jobs cross the epoch, the old workers exit 2 s after they lose their seat, and devices upload to the new ones. |
| A staged seat that missed the switch stayed on the old binary for good, if it returned after the others' next snapshot. The first runs passed, since it returned within 10 s. | The old binary switches only after it has fetched the new epoch's state. It cannot verify a digest over [a snapshot's parts](snapshot-stall.md), which this build introduced. | The last step restarts such a seat with the new binary, and the test waits for that snapshot. To serve the old format instead, seats would have to keep the epoch's first snapshot and recognize old peers. |
| The steps lacked a firewall change. This was found by reading, since loopback has no firewall. | Relays connect to every owner's seat. The release's manual opens a seat only to its own workers. | A step of its own. |
| The changelog said both to upgrade devices first and to do so at any time, and had this release's kernel changes under 392890d too. | It referred to the earlier release's steps. | It has its own steps. |

Draining the workers in stages would not help: the old seats accept jobs as long as three owners have workers, and then no fourth can take over a run.
A job whose device goes offline between its upload and the switch still fails if one of its replicas fails too.

No product code had to change. These are the mixed versions, from one run of each command:

| Program | Cluster | Result |
|---|---|---|
| New | 392890d | `submit`, `job find`, `status`, `manifest show`, `enroll`, `audit` and `kernel test` work, and the old `verify` accepts the certificate. `job watch` and `kernel list` say that the seats are too old. |
| 392890d | New | `status`, `enroll`, `revoke`, `ledger archive` and reads of earlier jobs work. `submit` gets its ack and no outcome; the job stays open, and the new `submit --resume` gets its certificate. Reads of new jobs exit with 75. |
| 392890d | New files | `verify` calls a new certificate altered, and `audit verify` reports `corrupt_data`. A device directory is refused for its version. Hence the first step. |
