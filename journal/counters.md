# Counters instead of estimates

## The problem

Jobs now come through relays, which bind three committed workers, hedge on their own clock, and are refused by full workers. The log still predicted each run's wait and end, learned a slack,
confirmed slowdowns, and admitted by a reserve, a pool, a slow start and three tests for users' kernels. All of that was replicated, and some of it undid the relays' work:
at three times the capacity it refused 63 to 234 bound jobs in 25 s, and its classes alternated, so that suspended runs were hedged.

## The design

| Was | Is |
|---|---|
| Reserve, pool, deadline test, subsets, groups, overlaps, stalled work | One window for all jobs, and room at three workers by their pending runs. The latter is the same for any kernel. |
| Slow start, observed and confirmed slowdowns | A first window for a small fleet, and three runs for each core while declared slowdowns and late first votes agree |
| Predicted ends, slack, shared delay, input reports, urgent hedges, hedge budget | Two timers from the job's own first vote, one escalation, and a count of hedged jobs |
| Scores of squared lateness, spreads, stragglers, absences, disputes, a standing for each kernel | A mean of timely, late and missed runs |
| Replicated load by class, unloading, a floor from assigned cost | A scan of the open jobs at the seat that needs a view. It needs no rules version. |
| Two leaky buckets and two flood counters | One of each |

A job's *demand* is cost / (cost + 3 s), the part of a slot with which it ends within 3 s beyond its cost. One window then fits jobs of 50 ms and of 10 s, where the old rules needed a cap on counted cost and a second test.

## What each change gained

Each row is one run before and one after, on seed 1, in the whole-path simulator (`load_test.go`) or the scheduler's model.

| Change | Case | Before | After |
|---|---|---:|---:|
| An owner whose runs queue for its share of the slots is not guaranteed, whatever its rate | Hedges in 25 s of overload; throughput | 503; 94% | 95; 99% |
| An owner below 92% of its share borrows | The busiest owner's part of a share of 4 in 10 | 72% | 91%, at 97% throughput |
| Instead, one below 95% has twice its weight, so that no class alternates | Throughput and the worst share, on seeds 1 to 3 | | 95.0 to 98.5%; 91 to 97% |
| Shadows, kept after all | Honest p99 while two owners withhold | 378 ms | 69 ms |
| Late runs count, and a small excess steers placement | The same, withholding a tenth | 380 ms | 73 ms |
| Only the overdue runs of an owner whose runs are mostly late are replaced at once | Runs a job in overload, without relays | 3.15 to 3.18 | 3.01 to 3.02 |
| A rejected proposal is replanned before the job is refused, and a device gets half of the wait | Refusals in the log instead of at the entry seat | 61% | under 5% |

## Wrong guesses

- **That time alone could release a suspect.** Each release exposed 1.5 s of jobs, every 25 s. One shadow a second is far cheaper.
- **That a verdict could wait for the certificate.** In an overload no hedge finds a free slot, so jobs with a withheld run had no certificate, and the withholders no score, for 15 s.
- **That a suspect could keep the guaranteed class.** Its jobs then displaced an honest borrower's. As best-effort it loses latency, and weights still give it its share.
- **That the limit on shared cores could follow a decaying sum of late cost.** It ended itself while two stuck jobs were open, and admitted 34 more. It now lasts while any late job is open.
- **That workers could protect long runs by promoting them earlier.** It saved one of two cases, and would let a flood of long jobs hold slots against owners within their shares.

## Old and new

The simulator on the seeds 101 to 103, which no tuning had seen, against 605f2425, before the weights replaced the borrowing below 92%. The overload is three times the capacity of 14 workers of 16 slots, and the busiest owner's seat fails after 15 s.

| | Old | New |
|---|---|---|
| Throughput before the failure, % of the slots' peak; equal shares, and 4,1,1,1,1,1,1 | 93, 94, 94; 93, 93, 90 | 97, 95, 98; 96, 97, 96 |
| After it | 92, 91, 92; 91, 95, 95 | 94.8, 97, 96; 97, 97, 98 |
| The worst owner's part of its share, % | 72, 83, 83; 88, 61, 78 | 88, 93, 91; 91, 91, 92 |
| Bound jobs that the log refused or repaired | 63 to 234 | 0 |
| Runs with a suspect, of 6 | 3 | 0 |
| Two owners withhold all votes: honest p99 in ms, with the onset and without | 596, 881, 793; 56, 60, 58 | 572, 976, 763; 57, 60, 58 |
| A tenth of them | 327, 329, 265; 58, 61, 59 | 369, 287, 359; 57, 60, 58 |
| Equal shares at 80% load: the busiest owner's p99, with no refusal | 526, 470, 865 | 472, 413, 740 |

A relay now adds no hedge that would queue for over half of its run time. A quarter gave 98 to 100% of the peak, but made an honest owner suspect beside a flood in 2 of 12 runs. Half did in none of 12.

On real processes, `peak` ran at 300 jobs/s for 12 s, on 21 workers of 24 slots with shares 4,1,1,1,1,1,1, on five cores of a machine with a load average of over 170.
The old build is 82f92787, so the difference includes other changes of the day. No job failed, and no honest owner was refused.

| Honest added p99 in ms, seeds 104 and 105, one run each | Old | New |
|---|---|---|
| `withhold_costly` | 345, 433 | 280, 229 |
| The generated attack | 268, 297 | 77, 169 |

## Where the time goes

`peak` at 12,000 jobs/s for 15 and 14 s with rules version 46, on 32 cores that were about 80% busy, with at most 5% steal. One run each. Typical / slowest 1%, in ms:

| Phase | No faults | The generated attack |
|---|---|---|
| Waits in the SDK, and device to relay | 3.9 / 57 | 4.4 / 102 |
| Offers | 2.9 / 9 | 3.7 / 98 |
| Wait for a slot, and hedges | 0 / 0 | 0 / 0 |
| Input, run beyond its cost, and vote | 5.4 / 36 | 7.2 / 30 |
| The vote's ordering | **40** / 131 | **45** / 168 |
| Proof, delivery and verification | 19 / 96 | 21 / 94 |
| All | 71 / 329 | 81 / 491 |

Placement costs no wait here. The time goes to the log and to queues for the cores.

## What got worse

The path through a seat is slower under attack, since the log no longer sees delays below its timers.

- In the model, 4 of 27 attacks exceed 1.5 times the fault-free p99 of about 65 ms: they reach 127 to 503 ms. Withholders become suspect after about 6 s instead of 1.
- An owner that was late is avoided for about 45 s, where an absence ended in 2. A seat that pauses repeatedly is not avoided at all.
- A vote that differs on a user's kernel no longer steers that kernel's jobs.
- A flood of a suspect is penalized after 10 s. A few of its own jobs, under 0.1%, then fail.
- Machines that are all over three times too slow are taken for shared cores.

## Known issues

| ID | State |
|---|---|
| Z1, N22-4, N42-1, N48-1, N48-6 | Their tests pass. |
| N15-4 | Passes without relays. Through relays, jobs of 10 s still fail in an overload, as on the old rules: workers suspend a long run for others' shares, and promote it only at 16 s. On workers of one slot, a job of 2 s fails in about 7 of 10 seeds, at 5 runs a job. Holding back a relay's hedge by the job's own reported waits left 6 of 10 failing, and was dropped. |
| N15-5 | One job of 8 s in about 2,000 fails at 84% of five owners' slots. Two withholders leave time for one replacement, which must find a slot. |
| N56-3 | Open. On workers of one slot a single run fills an owner's room. Two cases of stalled inputs that passed before now belong here. |
| K8 | Passes for workers. It stays for a flood of seats that then slow down fourfold, whose queue is in consensus. |
| K16 | Each owner's share of the input bytes is never lent. The links are the workers' matter. |
| T3 | An owner beyond its share has no bound on its latency beside a flood, and a few random scenarios miss theirs. |
| T4 | Its limit was that of the reserve and the pool. A lying relay can now open 6.5 s of the fleet's work, which delays only its own jobs and borrowers. |
| Y6 | Only without a relay, and from an ordering time of 1.5 s instead of 0.3. The log cannot tell that from slow runs. |
| F1 | Only without a relay, and beyond a lag of 5 s, which cannot be told from withholding. |
| F2 | Wider by design: a withholder keeps its share for minutes, so an owner beyond its own share may be refused near full load. |
