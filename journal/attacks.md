# Attacks

## Problem

An attack that is written against the design, and not against the code, is caught for free. So each behavior in
`internal/lab/byzantine` reads the timers that it must stay under from the running seat, and uses the real keys.

## Where the behaviors live

| Option | Outcome |
|---|---|
| Output faults in the worker's kernel runner | Not built. A worker knows neither the hedge timers nor its owner's score, and cannot sign a vote. |
| Output faults at the seat, between dispatch and the mempool | Chosen. That call may not take the scheduler's lock, so the timers are read when the task is assigned. |
| Clocks and parents rewritten on the wire | Not built. The seat's next block would link the original, so every lie would also be an equivocation. |
| A hook before the header is signed | Chosen: `consensus.Config.EditHeader`. |

## Wrong guesses

- **Behaviors combine by themselves.** With all but `flood` at once, both steering counts were 0, because `censor` had
  dropped every request. With a victim, `delay_blocks` was 0, because `withhold_blocks` had dropped every block. Now
  conflicting behaviors split the jobs or rounds, and the same runs count 16 and 8, and 682.
- **Junk and jobs can start together.** On 2 cores, 9 junk blocks stalled the log for the whole 4 s trace, and no flooding
  job was acked. Junk now waits up to 1 s for the first ack.
- **More behaviors are a stronger attack.** All 15 but `flood` cost 3.02 runs a job, and `withhold_output` alone 3.25. An
  equivocator's blocks are soon not linked, so its seat counts as silent and gets no more runs to spoil.

## Measurements

`tallyport-lab run`, timed compute, `peak` at 896 jobs/s for 15 s (13,440 jobs, 60% of 70 workers of 16 slots), owners 2
and 5 Byzantine. Every run below certified 13,440 of 13,440 jobs, with no violation and no evidence against an honest
owner. Both forgers and both equivocators had evidence against them.

**The latencies do not rank the attacks.** The 32-core virtual machine was shared and oversubscribed, at load averages of
120 to 320. Five fault-free runs had a p99 from 553 to 18,724 ms. The table lists every run
of each single behavior, the earlier first.

| Behavior | `honest_added_ms.p99` | `runs_per_job` |
|---|---|---|
| none | 16,473; 1,018; 553; 1,901; 18,724 | 3.09; 3.00; 3.00; 3.00; 3.07 |
| `forge_output` | 16,774; 408 | 3.25; 3.19 |
| `withhold_output` | 1,869; 9,127 | 3.25; 3.25 |
| `delay_output` | 370 | 3.14 |
| `report_idle` | 255 | 3.09 |
| `report_busy` | 228 | 3.00 |
| `steer_to_self` | 757 | 3.00 |
| `steer_to_victim` | 553 | 3.00 |
| `withhold_input` | 11,820; 6,863; 5,258 | 3.06; 3.07; 3.08 |
| `corrupt_input` | 294 | 3.09 |
| `equivocate` | 21,676; 13,129; 1,562 | 3.56; 3.50; 3.15 |
| `withhold_blocks` | 3,253; 17,359 | 3.02; 3.04 |
| `delay_blocks` | 3,445; 19,510 | 3.05; 3.14 |
| `censor` | 3,176; 2,676 | 3.07; 3.00 |
| `lie_to_device` | 2,073; 17,746 | 3.03; 3.10 |
| `lie_about_time` | 215 | 3.00 |
| `flood` | 828; 756 | 3.06; 3.05 |

All 16 at once, and all but `flood` when constant, on and off, at 1%, or aimed at owner 0, also certified every job. So did
the input attacks with `report_idle` and `forge_output` on 1,120 inputs of 200 KB to 2 MB.

## What the attacks show

- **`flood` is the only behavior that costs the honest seats much.** Two liars put about 54 MiB/s of junk into the log. An
  honest seat peaked at 430 to 480 MiB, against about 140. Of the 1.5 cores in its profile, signatures of junk took 16%,
  decoding payloads 9%, hashing blocks 9% and reading from TLS 12%. The author budget bounds the signatures, but
  not the bytes: proven junk does not lower its author's byte rate or keep its blocks from being linked. Not yet tried:
  charging junk and over-budget bytes to that rate many times over.
- **Extra runs come from learning who lies.** `withhold_output` costs 0.25 runs a job in a 15 s trace, because each device
  owner's row has to learn it separately, and suspects still run shadows. We did not measure how that falls in a longer trace.
- **A relay that withholds hurts its own devices.** They wait for the SDK's offer to the replicas, 1 s after the outcome is
  due: under `corrupt_input` the p99 of all jobs was 1,937 ms, and that of honest ones 294 ms.

## An attack that hid its own evidence

The small `one victim` test failed in 8 of 9 runs: one colluder had no `forged_vote` evidence. The first guess was a
starved machine, but it also failed with a send lag of 5 ms. A trace of the scheduler showed that every counted forged vote
was reported as a contradiction, and that this colluder's forged votes never entered the log. `forge_output` sent its torsion vote at
once, and `delay_output` held the forged one. The torsion vote is junk, so honest seats avoided the author's blocks before
the forged vote was in one. The attack now sends both together, and the unchanged test passed 12 of 12 runs.

It failed once more, on a host with much steal time. That run was not traced, so this cause is inferred: the two votes are in consecutive blocks, so the first can be committed, and its author
restricted, before the second is linked. The attack now sends no torsion vote until a forged one is in the log. The unchanged
`forgery` and `one victim` tests passed 12 of 12 runs, and every run still had at least two torsion votes. The earlier fix passed as many, so
that is weak confirmation.

A seat also dropped a finding in two cases. Each now has a test that failed before the fix.

- **A failed lookup.** The entry is in the ledger before its contradictions are reported, so the lookup does not race with the append. It does fail while the
  index is rebuilt for over 2 s, and while the job's assignment or a vote is in a gap. It is now repeated for 10 minutes.
- **A full queue.** Conflicting checkpoints are reported for each height, and 64 against one owner displaced the only finding against another. A seat now
  keeps the newest finding for each accused owner and kind.

Neither explains the failed test: no seat restarted in it, each of five honest seats proposes the evidence, and contradictions had a queue of their own.

## Attacks on block availability

The attacks that halted f4794be existed only as tests of the consensus core. `private_chain`, `large_twins`, `invent_parents`,
`serve_slowly` and `stay_silent` run them on real processes. Their blocks are signed beside the engine, from the references on the
wire, because the engine stops its own payloads at 32 MiB.

`tallyport-lab run`, timed compute, `peak` at 90 jobs/s for 25 s, 14 workers of 32 slots, owners 2 and 5 Byzantine. The composed
cases are the `availability` scenarios with shorter times. For f4794be, the same three files were copied into its source. The 32-core
machine was shared, at load averages of 50 to 120, so latencies are rough. RSS and WAL are the peaks of the largest honest seat.
The second `relayed-parents` run of f4794be never recovered: it certified 518 of 2,250 jobs, with 27 violations of P6. Its other
halts ended when the colluders served again after the trace, or the slow catch-up did. All other runs certified every job without a violation.

| Case | Build | `max_ack_gap_ms` | `honest_added_ms.p99` | RSS, MiB | WAL, MiB |
|---|---|---|---|---|---|
| No fault | new | 77 | 101 | 117 | 23 |
| `large_twins` alone | new | 105 | 125 | 219 | 18 |
| `invent_parents` alone | new | 69 | 82 | 273 | 29 |
| `private_chain` of one owner, the other silent | new | 119 | 134 | 136 | 38 |
| `private-chain` | new | 698; 1,253 | 1,070; 2,613 | 391; 484 | 232; 209 |
| | f4794be | 21,669 | 24,972 | 773 | 262 |
| `relayed-parents` | new | 103; 98 | 117; 195 | 251; 244 | 21; 17 |
| | f4794be, 8 slots | 25,008 | 36,251 | 276 | 9 |
| | f4794be | 53,685, to the end | none | 254 | 5 |
| `needed-twin`, 4 s without a quorum | new | 4,105 | 4,932 | 149 | 21 |
| | f4794be | 14,984; 14,986 | 20,192; 19,768 | 254; 241 | 26; 27 |
| `slow-catch-up`, 2 s of partition | new | 2,226; 2,434 | 2,522; 2,795 | 112; 119 | 17; 17 |
| | f4794be | 2,420; 14,199; 2,100 | 2,903; 17,444; 2,507 | 83; 85; 95 | 14; 10; 19 |
| `twins-without-quorum`, 17 s | new | 17,095 | 19,213 | 200 | 11, flat during the outage |
| | f4794be | 17,442 | 18,465 | 751 | 95, growing by 5 MiB/s |

On f4794be, `slow-catch-up` takes effect only if the returning seat's rotation is at a colluder when the first honest peer connects.

**A relayed private chain is bounded, but not cheap.** In a run of 120 s, with an earlier version of the behavior, the colluder sent the
victim 113 MiB/s throughout. The WAL stayed between 595 and 713 MiB in the second minute, and the honest seats peaked at 529 to 720 MiB.
The longest gap was 838 ms, and the p99 rose to between 330 and 870 ms about every 10 s, which is the snapshot interval. The cause is inferred
from the code, not traced: a snapshot frees the accounts, the victim takes another chain, and the colluder's empty block makes it share
that chain with all. The kept blocks count against the rate of their author, whose stream is idle, and not of their sender.

The first versions of three behaviors were too weak:

- **Twins, each in a message with its child.** The first twins restricted their author, and the rest were not stored. Now all children and
  twins share a message, and the last twins come again after the pause.
- **One round for each range, after 230 ms.** No run of f4794be stalled. With 8 rounds, 200 ms and honest peers that reconnect in two steps, one of three did.
- **Chains that wait for 174 rounds.** On 2 busy cores the test's 4 s ended first. A slow log now gets shorter chains.

All three block behaviors at once were weaker than the chain alone (a gap of 45 ms), since the twins get both colluders restricted.

## The worst mix with real-size inputs

`port` at 150 jobs/s for 10 s, 21 workers of 64 slots, shares 4,1,1,1,1,1,1 and rounds of at least 10 ms, on 7 cores of a machine with a load average near 200.
The floods saturate those cores, so the last column repeats some mixes at 80 jobs/s with every worker limited to 300 Mbit/s. Each figure is one run, in which every honest job was certified.

| Owners 2 and 5 | Honest p99, ms | Runs a job: all, honest | P99 with limited links |
|---|---:|---|---:|
| Killed | 146 | 3.00, 3.000 | 248 |
| The five input attacks, `delay_output`, `delay_blocks`, `report_idle` | 198 | 3.17, 3.012 | |
| `waste_early_runs` | 269 | 3.08, 3.025 | |
| `flood` | 353 | 3.02, 3.016 | |
| `flood_links`, `steer_to_victim`, `pull_inputs`, `delay_blocks` | 673 | 3.66, 3.025 | 588 |
| `flood_links` | 870 | 3.81, 3.030 | 570 |
| The five, `withhold_output`, `delay_blocks`, `flood_links`, for 1.5 s in every 4 | 1,010 | 3.33, 3.058 | |
| `flood_with_inputs` | 1,079 | 8.14, 3.029 | |
| `flood_links`, `flood_with_inputs`, `pull_inputs`, `frame_replica`, `delay_output`, `delay_blocks` | 4,218 | 5.92, 3.086 | 1,032 |

- **Floods of bytes are the worst, and the target of 1.25 times is missed.** Shares divide slots, but nothing divides a worker's link or the CPU time that receives.
  A window for each owner at the receiver was considered and not built: without the link's capacity, it would bind only once the tail is lost.
- **Junk disarms a mix.** With `flood`, both seats soon count as silent, and their other attacks get few jobs. The jobs that stay open after the trace are their own.
- **The extra runs are on the attackers' own jobs.** Their relay votes and withholds, so the other replicas are overdue. Under the five input attacks that was 392 of 435
  added runs. [A hedge budget in proportion to the share](patches/hedge-budget-by-share.patch) gave 3.14 runs a job twice, against 3.20 and 3.17, with 16 slots. It was rejected, since
  it also takes three quarters of a small honest owner's budget. The report now has `honest_runs_per_job`.
- **A wrong guess: the chain causes the slowest jobs.** In a trace of the five input attacks, the four slowest honest jobs had two Byzantine replicas in the first second, of which one
  never voted. The hedge then adds the job's cost once more. In the next two, a bypass added 107 and 33 ms.

## Links that collapse

One worker's link at 1 Mbit/s for 37 s, at 60 jobs/s, failed no job, and the slowest took 315 ms. With all three workers of the busiest owner at 2 Mbit/s, 4 of 2,400 jobs
ended as `input_unavailable`. No link is slow beside the others, and a device with two uploads takes its own uplink for the cause, so it never turns to the replicas.
A device whose uplink falls from 100 to 2 Mbit/s [loses jobs too](pacing.md), which still reproduces: a second of inputs in flight cannot arrive within the deadline.

The second is not fixed. For the first, an absolute bound for a slow link was rejected, since it would stop every worker of a consortium whose links are all slow.
The SDK now races a replica against a relay that trickles, and a slow worker aborts its uploads. With both, three such runs failed no job, and the longest time from an ack
to its outcome was 8.8 s. Refused jobs waited for up to 32 s, and each run named one of the three workers unreachable.
