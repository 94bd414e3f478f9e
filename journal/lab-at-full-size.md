# Running the lab at full size at the first try

## Problem

The lab had never had 240 load processes, and most first attempts at 392890d were lost to it. 240 enrollments queued for up to 40 s. Files took
25 to 65 s to arrive, which no fixed start time survives. One receiver of the floor did not listen, and every sender gave up. `check` refused a
run with a missing shard, and a seat of the previous run blocked the next. The floor's p99 of 608 ms was no limit either, since its senders could not tell which workers were slow.

## Starting together

| Option | Outcome |
|---|---|
| A later fixed time | Not built. It is still a guess, and every run pays for it. |
| Shards agree through the log, with marker jobs | Not built. The floor has no log, and a stalled product would take the lab with it. |
| An agent on each machine that runs what it is sent | Rejected. It is a remote shell. |
| A barrier that only releases phases | Chosen. Each process keeps its own command line. |

The barrier also solves the other faults. Keys derive from the cluster directory, so it enrolls all devices: 27,455 in 0.95 s. A host ends as
soon as another coordinator answers, and no node starts before all ports are free. Fresh keys for each run would also have told the runs apart, but
would need files on every machine each time, and would not free the ports. A process waits for its own run, so one shell loop alternates builds.

The build of 392890d has no coordinator. For comparisons, [a script](patches/build-lab-on-392890d.sh) applies this lab's commits to it, without the tracing.
That build reads today's traces and fault actions, but rejects the behaviors added after `withhold_cautiously`. It needs a cluster directory from its own `prepare`.

## Rehearsals

All use `scripts/rehearse-machines`, with 240 load processes unless a row says otherwise.

| Machine | Load | Result |
|---|---|---|
| 32 idle cores | 70 workers, `port` at 700/s for 10 s, the generated attack and then the floor. Three times each with 392890d's product and today's | 12 of 12 runs complete, with all 7,000 jobs, and no violation. A pair takes 54 to 61 s |
| 5 shared cores | 35 workers, `port` at 120/s for 20 s: clean, attacked and both floors | All complete, although the cores were so short that the p99 was 16 and 27 s |
| 5 shared cores | 240 workers and 24 load processes, `port` at 60/s for 10 s: the floor, and clean | Both complete. 240 workers and 240 load processes were not rehearsed together |
| 5 shared cores | 4 load processes, `ceiling` at 3,000/s for 120 s | All 360,000 jobs certified, with 15.5 MB of records |
| 5 shared cores | 360,000 jobs of `ceiling`, far above capacity | The cluster starves. The report counts every job as unresolved, also after SIGTERM to all processes |

Drills with six shards killed a seat's host and a shard, withheld a host, and stopped the coordinator. What they and the rehearsals showed:

- Each shard probed its own first job, so with 240 of them every probe fell on the trace's first second. The sample is now by row.
- On loopback the warm-up waited three minutes for a worker that the coordinator had given up. An abort gave a note for every process, and could blame a lagging seat.
- **A receiver failed to listen again**, once in 420 starts, and now said why: its port was in use. Its host had bound and closed that port just
  before, to reserve it, while peers were dialing it. That this listener outlived its `Close` is inferred: a dial succeeded, and later ones were refused. Hosts no longer bind a node's port.
  That code ran only on loopback, so the original failure remains unexplained.

## A floor that avoids slow workers

One of 240 senders meets each worker 0.6 times a second. If each learned from its own transfers, finding 60 slow workers would cost 4% of the jobs,
and so the p99. The senders therefore time probes, each worker averages the reports on it, and the averages spread with the probes.
Repeating late transfers was not built: on busy links it adds load where a floor must not.

Each figure is a p99 in ms, with the two floors alternating on 5 shared cores.

| Case | Plain | `--avoid-slow-workers` |
|---|---|---|
| 40 senders, 200/s, five owners' 50 workers, of which 10 have 0.02 cores | 3,159; 3,059; 2,778 | 187; 71; 293 |
| One sender, 150/s, 21 workers, of which 4 have 0.02 cores | 381; 340 | 56; 43 |
| The same without slow workers | 38; 23 | 22; 30 |
| One sender, five owners' equal links about 90% busy | 228; 178; 201 | 257; 241; 245 |

On equal, busy links the variant is 13 to 36% worse, probably because its probes take 2% of each link. So it stays off by default, and the limit is the lower of the two.

## Reactive attackers and `limit_cpu`

`withhold_cautiously` has to find the threshold without reading a constant. Exploring in every row would make it suspect in each, so it explores on its own devices' jobs.
At 600 jobs/s for 25 s, two such owners were suspect in their own rows only, and withheld 47 votes of others' jobs. Placement had cut their workers' use to 2%, against 73%, long before any suspicion.

A control group needs privileges, and CPU affinity cannot give a fraction of a core. `limit_cpu` reads the process's CPU clock and stops it with signals. As an unprivileged user, a seat
that otherwise used 0.47 cores took 0.09 to 0.11 in each second under a cap of 0.1.
