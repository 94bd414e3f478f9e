# The independent promise check

A model that wrote none of the product listed its promises ([guarantees.md](../docs/guarantees.md)), read the code
where the parts meet, and recorded clients with a recorder and checker that share nothing with the lab's.

## What was recorded

The recorder drives a cluster of separate processes through the SDK and the CLI:

- An open loop from up to 28 devices, a few far busier than the rest. A second client resubmits one job in ten, half of
  them with other content.
- Two clients that race with different content for each ID of one device.
- `tallyport submit` processes on one outbox, killed at random times.
- At the end, a read of every job from every honest seat; on separate machines from 9ff466d on, of a sample.

It verifies each proof with the standard library's Ed25519 and its own Merkle code, and compares each output with a
local run. The checker judges P1 to P7, failed jobs and evidence against honest owners. It also requires that a revoked
device stays unauthorized. In the crash runs, each ledger also got `tallyport audit verify`.

## Separate machines

7 seats and 28 workers on 14 machines, and the recorder on another, at 200 jobs/s with the real kernels. About one input in 100 has 3 MB. The lab adds 1,500
jobs/s, checks those itself, and audits and compares the honest ledgers. Owners 2 and 5 go through all 16 behaviors. In the runs from ed29f2d on, of 240 s, these faults came from outside:

| Second | Fault |
|---|---|
| 24 to 59 | Three honest seats cut off from everything |
| 104 to 116 | The same three cannot send to the other seats |
| 129 to 139 | Seat 0 cut off from seats 1 and 3 |
| 164 to 167 | Power loss of all 14 machines, which drops unsynced writes |
| 204 to 209 | Power loss of an honest seat, while the liars flood |

The first two runs took 120 s, with the same kinds of faults.

| Commit | Cores of a seat's and a worker's machine | Recorded jobs | Longest ack to outcome | Result |
|---|---|---|---:|---|
| d0cd329 | 8, 2 | 24,883; 9 failed | | No violation of P1 to P7, but honest jobs failed |
| d0cd329 | 8, 8 | 25,037, all certified | 2.7 s | Clean |
| ed29f2d | 8, 8 | 49,463, all certified | 5.2 s | **3 wrong answers** to 5,795 resubmissions; the final read did not finish |
| 9ff466d | 6, 6 | 49,442, all certified | 5.2 s | **Clean**, with 8,192 resubmissions and 64 revoked devices |
| 2dbcfb9 | 6, 6 | 49,450, all certified | 6.0 s | **Clean**, with 8,190 resubmissions and 64 revoked devices |
| 992867c | 6, 6 | 49,472, all certified | 5.3 s | **Clean**, with 8,214 resubmissions and 63 revoked devices |

The last two runs have early starts and shared checks. Every job had an ack or a refusal within 1.75 and 1.53 s. Acks resumed at most 0.6 s after a partition, and 1.9 and 2.6 s after the restart of
all machines. The final reads covered 2,524 and 2,684 jobs. The lab's 360,000 jobs were certified in each, without a violation, and only the liars had evidence against them.

At 9ff466d every job had an ack or a refusal within 1.21 s, no job submitted without a quorum was acked before its return, and acks resumed 0.2 s after a partition and 1.5 s after the
restart of all machines. The lab's 360,000 jobs were certified too, without a violation. Only the two liars had evidence against them. The checker caught each of 18 single events altered in that record, under
the expected promise; they cover P1 to P7, failed jobs, revocation and evidence.

**The nine failures** were `deadline_exceeded`, all with inputs of 3 MB. They were accepted in the backlog after an outage of 12 s, on machines of 2 cores that declared 256 slots, and the power loss
then dropped their inputs. The same workload and faults on 8 cores failed no job, so this is the documented limit on success above capacity.

**A restarted seat denied jobs that it had acked.** About a second after the restart of all machines, `Resubmit` of three acked jobs returned a `GapError`, with a next sequence 6 to 30 below theirs.
No job was lost. Reading the code showed two causes, and 9ff466d fixes both; the record does not say which one acted.

- A seat counted as ready with up to 1,000 commits still to apply, so it stated old device heads, and could have answered "not found". It now stays `catching_up`, and refuses such questions, until it has applied a commit of the round at which it
  resumed (`TestRestartedSeatCatchesUpUntilItsResumeRound`). A smaller limit on the lag would only narrow the interval, and would make a busy seat refuse jobs.
- The SDK accepted an old proven head, which a liar can replay, although honest seats stated higher heads that were not final yet. It now asks again while three seats are
  ahead (`TestOldProvenHeadIsNoGapWhileThreeSeatsAreAhead`).

From 9ff466d on, the recorder also read and resubmitted the newest acked job every 100 ms. On one machine, killing every process four times at 60 jobs/s did not reproduce the
wrong answer at ed29f2d even with that probe, so the evidence for the fix is the two tests and the clean runs.

**The final read became a sample.** Up to 9ff466d an owner's lookups got a tenth of a core at each seat, a limit that was then [reverted](peak-latency.md). At ed29f2d the recorder had read only 23,653 of its jobs from all five honest seats when its 150 s
ended, and the busiest device had advanced by about 20 jobs a second. The run at 9ff466d read 2,453: each 32nd job, each device's last, all jobs of the killed CLI processes, and all that were acked in the second before a gap in the
acks. That is weaker than a read of every job. For the others it relies on each request naming its predecessor's digest, and on the lab's audit of the chains in every honest ledger.

## One machine

These runs had 14 workers and at most 6 cores of a heavily shared machine, so none says anything about latency. The first two rows used 2 s snapshots and a GC
depth of 100 rounds, to make snapshot transfers frequent. These ran at ab1b487, after the fixes below, at 25 to 30 jobs/s:

| Faults | Jobs, all certified | Violations |
|---|---|---|
| Two seats killed, then paused; workers killed and paused; three seats killed, then paused; a restart loop; a full tmpfs; two lagging seats back as two others die; every process killed, also with two disks wiped or a snapshot lost | 3,231 | 0 |
| One seat's directory empty or stale; its WAL, snapshot or ledger corrupt, lost or stale, each alone; a corrupt index; a restart loop during recovery | 2,366 | 0 |
| Twelve faults from those two runs, with the default constants | 3,180 | 0 |
| Two owners going through the lab's 16 behaviors, with honest seats stale, paused and wiped, and workers killed | 1,889 | 0 |

They ran again at 2dbcfb9, with early starts and shared checks, each on 8 cores with 0 to 6% steal time. The four rows had 3,223, 2,243, 3,172 and 1,994 jobs, all certified, and no violation.
The first and third ran twice, because the recorder was at fault: a changed wait required all seven seats to be ready while it kept two of them down. That was the only finding of those two
first runs (3,164 and 3,046 jobs, all certified). The repeats had the original wait, for one restarted seat.

At 39d566a all four ran at once on 16 cores, without steal time: 3,176, 2,322, 3,036 and 1,991 jobs, all certified, and no violation.

With background runs and the windows, all four ran at once on 18 cores, and the liars had 17 behaviors. Every job was certified, and no run had a violation.

| Commit | First row | Second | Third | Fourth |
|---|---:|---:|---:|---:|
| 833bf38 | 3,186 | 2,362 | 3,156 | 1,919 |
| 2c0e7ec | 3,199 | 2,299 | 2,989 | 1,998 |
| ddb7dfd | 3,236 | 2,278 | 3,157 | 1,987 |

## The leader schedule and the pipeline

A model that wrote none of it read the changes from 6c68c49 to f6eed0f, and wrote a new recorder and checker. The verdicts are model-labelled.
Within one version it found no way to make seats diverge, to trust a forged request, to lose a task or to deadlock the stages. These uncommitted tests passed at 263d03b:

- 300 DAGs of 400 or more rounds with twins and split votes, each in 8 arrival orders, with restarts and installed positions. Commits and positions matched across 4,581 demotions. Keeping decisions after a demotion fails this test.
- 1,500 new simulator seeds, 1,000 sequences of two liars' attestations, and 1.9 million proposals on changing fleets.

The recorder drove 7 seats and 21 workers on 8 cores through the SDK, JSON over HTTP, and CLI processes of which every fourth was killed. Most jobs were certified rejections. Every run resubmitted jobs,
read a sample from all seats and audited all ledgers. The checker caught each of 8 altered events. Revocation was not checked.

| Faults | Commit | Jobs with an outcome | Result |
|---|---|---|---|
| Two and three seats killed and paused; workers too; a restart loop; every process killed; SIGTERM under load | 70dd792; a50277f; f6eed0f | 68,563; 70,381; 70,054 | Clean; outcomes within 5.9 s |
| Seats wiped, stale, and paused beyond the GC depth; restarts during recovery | 70dd792; a50277f | 46,836; 46,002 | Clean |
| An upgrade from 6c68c49 under load, with the default manifest | 70dd792; a50277f | 7,130; 7,268 | Clean |
| The same with `leaders_per_round = 2` | 70dd792 | 1,268 | **Second outcomes**, see below |
| Restarts with the race detector, and stages that sleep up to 250 ms | 70dd792 | 3,267 | No race. One `input_unavailable`: the recorder's HTTP device waited 40 s for one call instead of uploading again |
| Kills and pauses at 4,300 jobs/s, which saturated the cores that the recorder shared | a50277f; 6c68c49 | 152,711; 153,599 | All certified, but **first answers took up to 3.8 and 5.9 s**, against a limit of 2 s |

A `tallyport dev` directory of 6c68c49 opened under 70dd792, and each seat served its 10 old certificates unchanged.

**A replay under other rules forked the ledger.** The seats replayed the old WAL under the new commit rule, and dropped the steps that their ledgers held without comparing them. Five of them then signed a chain that did not
continue the ledger, with second outcomes for ended jobs and evidence against three honest owners. With a50277f all seats stopped in one repeat. In another the replay gave too few heights, so they
stayed "ready" without acks. With e0e63e8 a seat stops on that directory too.

## Late inputs and pulses on a full fleet

These runs test that [background runs](background-runs.md) fail no job of an honest owner. Every job of the open loop runs a real kernel for 200 ms, on 14 workers and 18 cores.
With one slot each, the fleet certifies about 23 jobs/s. A dialer delays what owner 0's devices send to workers. The counts are the workers' and a seat's metrics.

| Commit | Slots | Load | Owner 0 | Accepted, all certified | Longest ack to outcome | Late inputs, surplus jobs, suspensions |
|---|---:|---|---|---:|---:|---|
| 2c0e7ec | 1 | 24 jobs/s | Each input 1 s late | 1,272 | 13.7 s | 471, 0, 199 |
| 2c0e7ec | 4 | 14 jobs/s | 150 more jobs every 14 s | 1,647 | 14.2 s | 85, 49, 96 |
| 2c0e7ec | 1 | 17 jobs/s; workers killed and paused, then two seats killed | 80 more jobs every 12 s, and inputs released every 3 s | 1,363 | 12.5 s | 1,267, 0, 487 |

None had a violation, and no worker had an open task or an active run 10 s after the end. With one slot each, admission refuses a pulse before any job is surplus.

With inputs 6 s late at 24 jobs/s (ba50ef7), no job failed either: 1,011 were certified, within 13.8 s. But owner 0's backlog outlasted the recorder, which closes its client 60 s after the load. 88 jobs were
still being refused then, and 38 had been acked in the last 5.2 s. The checker reports those, and one resubmission that the close interrupted.

The first dialer was wrong: it dropped the delayed bytes when the SDK closed a stalled connection, which TCP does not. With delays of 2 and 3 s, owner 0's jobs then ended as `input_unavailable`, also at 57a5843, and a first
run of the third row left 217 jobs unfinished. The corrected dialer closes after those bytes, and a delay of 3 s then failed no job.

## Review of background runs and the windows

A model that wrote none of it read the changes from 57a5843 to ddb7dfd. It found no way to break P1 to P7, to leak a run, or to make seats diverge. Leaving `lateInput`, the surplus mark or `ordinaryMs` out of the snapshot fails a test of `Restore`.

- **A data directory of 57a5843 does not load.** The scheduler's snapshot gained fields under the same version, since no version is released. After an upgrade to 833bf38 the seats exited with `scheduler snapshot: boolean is 222`.
- **Slow seats made an honest owner's jobs wait for up to 26 s** at ba50ef7. [The matrix](scenario-matrix.md#slow-seats) found it, and 72d5e05 fixes it.
- **A liar can report any input as late.** The replicas that replace its run then inherit that, and give way on honest workers. In the scheduler's model at ddb7dfd (60 workers, one seed), two liars that withhold their
  votes thus raised the honest p99 from 58 to 63 ms, and the p99.9 from 111 to 258. With a third owner killed, the p99 fell from 902 to 176 ms, but the p99.9 rose from 1.4 to 5.2 s. No job failed. No committed test or lab behavior does this.

The same model judged the changed tests, most by planting the bug that each guards against.

| Test | Planted bug | Verdict |
|---|---|---|
| `TestJobsWithoutInputHideNoOtherJob` | Jobs of an owner that lacks inputs are never load, or always | **Weaker in its latency limit**, which now applies to the sum of four seeds: seed 0 has 66 ms against 58. Both bugs still fail it, through its assertion on extensions, and neither moves the p99 any more. Over 12 seeds the p99s sum to 721 ms at 57a5843 and 722 at 833bf38, and one seed exceeds the old limit at each. The final version applies the old limit to each of the four seeds. |
| `TestRunThatLacksItsInputIsNoLoad` | A hold is ignored, or counts without a run | As strict for the new rule. The test that it replaces checked a rule that is gone. |
| `TestLateInlineInputRestartsTimers` | The relay sends no hold, or two; another owner's replica sends none | As strict |
| `TestWorkerReportsOnceAndOnlyOnItsTasks` | No hold is allowed, or two | As strict |
| `TestHoldDelaysTheHedge` | Another owner's hold delays the hedge | As strict |
| `TestCheckersAreTheNextSeatsThatAttest` | A checker never expires | As strict |
| The changed tests of `slots`, early tasks and the block cache | None; read only | As strict. `TestSnapshotEndsEarlyTaskUntilItsAssignment` and `TestBackgroundRunDoesNotStarve` were replaced with the rules that they checked. |

## Review of early starts and shared checks

A model that wrote neither read `internal/payload/shared.go`, `internal/seat/dispatch/early.go` and their callers at 2dbcfb9. It found no way for two owners to break safety.

| Attempt | Why it fails |
|---|---|
| Attest a forged request | The attesters are a set of authors of verified blocks, which includes the payload's author. Two liars make two of the three. |
| Reuse an attestation | It names the author and the digest of the payload's bytes, which include each device key. A device's signature names the entry seat. |
| Get an honest seat to repeat an attestation | A checker's copy of the payload is never marked as attested, so it verifies the signatures itself. |
| Make seats disagree | An attestation only replaces a check that would succeed. A failed joint batch marks nothing, and each payload is then checked alone. |
| Pose as a checker, or expire an entry early | The seats then verify the payload themselves, which costs only CPU. |
| Get a vote from an unassigned run | The seat holds the report until the log assigns that digest to that worker, and the scheduler counts only votes of assigned owners. |
| Start or cancel an honest job's early run | Only the device's owner starts one, and only its own skip or an assignment cancels one. |

One cost is not measured. The credit for unconfirmed tasks is per owner and seat, and `acceptsEarlyRun` sees only the log's load. A liar can therefore aim its whole credit at one honest worker, where
placement does not see it. No behavior of the lab does that.

The same model checked 992867c's change to `TestSeeds`, whose coverage assertion had failed after a change to the pacer. The default run is at least as strict about safety, since its 256 seeds include
the former 64, and it still requires every counter. The coverage assertion is weaker: it has four times as many seeds in which to reach each path, and no longer applies to runs of 24 to 255 seeds. Stalled rounds did
become rarer, from 45 to 0 in 64 seeds and from 329 to 83 in 256, so the default run still has more of them than before.

## Found by reading

The recorded runs found none of these. The first three came from reading, and the fourth from a new test.

**One liar could stop the log for good.** A proposal states the first round that its sender still stores. If a seat made
no progress for 500 ms while a peer claimed to have pruned, it asked for a snapshot above its own height, and retried
until it had one. That call runs on the goroutine that applies commits. So any short outage put every waiting seat
there, no seat took another snapshot, and the outage never ended. The simulator models this call, and no Byzantine
behavior makes that claim. `TestFalsePruningClaimDoesNotProlongAnOutage` hung before the fix. A fetch is now one
attempt, which gives the last two peers 5 s; the core asks again while the need lasts. Cancelling the fetch at the next
commit was set aside, since a liar could then keep a lagging seat from its snapshot by feeding it blocks slowly.

**A liar could make a recovering seat buffer 1 GiB,** and 256 MiB for one backfill chunk, before any verification.
A snapshot's size is not signed, and adding it to the checkpoint would change the certificate format. The limit now starts
at 16 MiB and doubles when three peers exceed it (`TestSizeLimitGrowsOnlyForThreePeers`).

**An old enrollment could undo a revocation,** in three ways: a collected block's payload is proposed again; a restarted
seat queues the deferred entries of the commits that it replays; and an enrollment whose caller gave up is still on its
way. Each entry now names the principal's revision. Comparing the previous key instead would fail for a name that is
revoked, enrolled and revoked again. An entry that keeps the key also advances the revision, so revoking a revoked
name voids what is still in flight. Other entries tolerate a repeat: requests have sequences, only the first vote
counts, and the seat corrects a stale worker status.

**A power loss could drop a whole data directory.** The WAL syncs the directories that it creates, but the seat had
already created the data directory, without a sync. The seat then came back as wiped: safe, but with two others down it
could not resume. `TestDiskFailureStopsTheSeatAndLosesNoAck` found it. That test also showed that a whole seat does stop
on a full disk and on a failed sync of the WAL, the ledger or the snapshot.

## Above capacity

The first recordings were overloaded by mistake. Their inputs were meant to be cheap rejections, but the kernel skips
a bad row, so about 32 jobs/s met a fleet that could run 13. One later run repeated that on purpose, on 3 cores.

| Commit | Faults | Accepted | `deadline_exceeded` | `input_unavailable` | Never accepted |
|---|---|---|---|---|---|
| 2548e2e | Those of the first row above | 2,158 | 54 | 19 | about 2,250 |
| 2548e2e | Those of the second row | 2,339 | 0 | 5 | about 950 |
| 28d71ec | Workers killed, three seats killed, a restart loop, every process killed twice | 1,077 | 6 | 3 | about 250 |

No proof, order or result was wrong, and each accepted job ended within 30 s. The last column was still being refused
when the recorder closed its client, 60 s after the load. The checker reports those jobs and the failed ones as
violations, since it assumes load below capacity. In the last run the three `input_unavailable` jobs entered the log as the
client closed.

The `deadline_exceeded` jobs were accepted shortly before or after every process was killed. Votes then took 5 to 20 s,
and several of these jobs got their replicas on all owners only 20 s after the assignment, which was too late on such a fleet. This is
outside the promise. A later limit on the slack removed most such failures in the scheduler's model
([admission.md](admission.md#shared-cores)); this recording was not repeated.

## Large inputs, the new data path and amendments

A model that wrote none of it recorded `tallyport dev` (14 workers, 6 shared cores) through the SDK. 21 devices, each with its own client, sent logs of 200 KB to 5 MB.
Two more processes shared a device directory, and were killed every 0.5 to 4 s. The recorder verified each proof with its own encoding and Merkle code, compared four
fields of each output with the input, resubmitted one job in eight, and finally read each of the 21 devices' jobs from all seven seats. Each ledger was audited.

The checker judged P1 to P7, failed jobs, denials of acked jobs, and that a directory keeps each input without a certificate. It caught each of 8 altered events.
Revocation, searches, users' kernels and power loss were not checked.

| Faults | Jobs at b8d14ca, 15 a second | At b5188de, 11 a second | Longest ack to outcome |
|---|---:|---:|---:|
| Two and three seats killed and paused; workers killed, paused and wiped; two seats wiped; a key rotation; every process killed twice, once with two disks wiped | 1,233 | 910 | 7.6 s |
| Five key rotations: with that seat or others down or paused, and directly before every process was killed | 948 | 658 | 5.0 s |

Every accepted job was certified, and there was no violation. Only b5188de has the new data path, and its two runs shared the cores.
These runs reached capacity: refused jobs waited up to 53 s for their acks.

Two more runs at b5188de shared the cores too. Every job was certified, without a violation.

- 388 jobs, with one owner's workers paused for 32 s, and then all workers killed for 30 s.
- The lab's `port` profile: 7,200 jobs in 90 s, with two Byzantine owners, links limited to 20 to 1,000 Mbit/s, isolation and kills.
  The honest added p99 was 5.2 s, which includes outages of the quorum.

No job failed in any run, so the inputs of killed processes were checked, but the move to `failed/` was not.

## Large inputs on separate machines

A model that wrote none of the product wrote another recorder and checker. 47 clients of all owners send 30 jobs a second, of 200 KB to 5 MB with timed compute, for 90 s. Five devices
each have two clients that race for their sequences. The recorder resubmits one job in five (with the same content, with other content, or before the ack), reads and searches a sample, revokes
ten devices, and finally reads every job from each honest seat with a new client.

The checker has its own code for the encoding, Merkle paths and epoch proofs, and regenerates each input for the expected output. It judges P1 to P7, failed jobs, denials, revocation,
the chains of checkpoints and of requests, and evidence. It caught each of 33 single mutations in each of the first two records, under the expected promise. Device directories, users' kernels and pruning were not checked.

Two owners forge outputs, lie to devices, equivocate and corrupt inputs in every run.

| Commit | Machines | Other faults | Jobs, all certified | Longest first answer | Longest ack to outcome | Result |
|---|---|---|---:|---:|---:|---|
| 630fe39 | 1, beside 5 jobs/s of the lab | Three seats isolated, a partition, every process killed, a seat wiped, two key rotations | 2,671 | 1.8 s | 11.4 s | Clean |
| a70063f | 15, beside 200 jobs/s of the lab | Withheld inputs and blocks, two partitions, power loss of all seats and workers, of one seat and of one owner's workers, three key rotations | 2,693 | 1.3 s | 20.1 s | Clean |
| d94adff | 1, as in the first row | The same as there | 2,729 | 1.8 s | 10.5 s | Clean |
| 3ebe433 | 15 larger ones, as at a70063f | The same as there | 2,761 | 1.3 s | 14.3 s | Clean |

The times include outages. At a70063f, 304 jobs were open across an amendment, and none of the 258 jobs that were submitted without a quorum was acked before its return. That fleet was near its
capacity, and **a refused job of an honest owner waited up to 43 s for its ack**, which no promise limits. The lab's 18,000 jobs were certified too.

The checker's first version reported "connection refused" from a killed seat as a violation of P4. A read of one seat that fails in transport now counts as no answer.

None of these runs could have found the [loss of acked entries](block-availability.md#the-fourth-independent-attack) that reading found: no behavior of the lab withholds checkpoint signatures from seats while it shows them to devices.

The same model read the changes for reads under retired keys, for deferred entries after a rotation, and for snapshots of the previous release, and found no fault. It judged these changed tests by reading only.

| Test | Verdict |
|---|---|
| `TestStagedUpgradeUnderLoad`, `TestOwnersRotateKeysAndMoveASeatUnderLoad` | Stricter. |
| `TestEachSeatWipedInTurn` | As strict within the fault model, which the old timing left on slow machines. It no longer implies that a recovery takes under 4 s, which is no promise. |
| `TestFailuresSwapTheRolesAndThenEndTheChain` | As strict for the new weight. |
| `TestOpenWorkIsBoundedAndEveryOwnerKeepsItsReserve` | **Weaker:** 10.5 s of open work instead of 9, as the new rule admits. That is still below half of a job's deadline. |

## With rules version 12

Another model that wrote none of the product wrote a new recorder and checker, which caught each of 44 single mutations. At dd7945b they ran on 15 machines, beside 100 jobs/s of the lab, with inputs of 200 KB to 5 MB.
Two owners forged outputs, lied to devices, equivocated, delayed blocks, and corrupted and withheld inputs. The other faults were a partition without a quorum and one with five seats, a power loss of all seats and
workers, another of one honest seat, and three key rotations.

The run was clean. All 2,753 recorded jobs and the lab's 9,000 were certified, and 200 recorded ones were open across an amendment. The longest first answer took 1.3 s. The longest time from an ack to its
outcome was 27.0 s, of which 23.0 s had a quorum. That is near the deadline, on machines of two cores.
