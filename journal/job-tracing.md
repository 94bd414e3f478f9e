# Job tracing

**Problem.** [The first table of where the time goes](where-the-time-goes.md) took a patched build, and scripts for the clocks. No later run could repeat it. The status page
was wrong too: it showed a job of 753 ms as 129 and one of 20 s as 2.3, because it used log time, which stops in a stall, and began at the assignment. It also kept a seat green that was paused half of the time.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How parties agree on a sample | A threshold on the request digest, which is also the trace ID | A trace context in each message changes signed formats, and lets a rival decide what an owner records. |
| What is recorded | Instants, named by the step and not by the party, and one span for each party | A span for each phase. Most phases start on one machine and end on another, so no party can time them. |
| The exporter | OpenTelemetry's SDK, in a package that the device SDK does not import | Posting OTLP by hand would save the binary 5 MB and about 1 ms at its start, but lacks retries, headers and TLS settings. |
| The lab's transport | The same tracer, with OTLP messages in files | A collector is one more process that a power loss or a partition takes away. |
| Clocks | UDP round trips from each host, outside the nodes | Inferring offsets from the events needs no port, but takes an injected one-way `delay` for an offset, and is loose wherever consensus lies between two events. |
| Start of the page's timeline | The request's capture time | A seat's first sight misses the failover from a paused seat. A field for the SDK's own wait would be exact, but changes the protocol. |
| A seat's lag | The time to reach a round that the quorum had | A difference of rounds. 100 rounds are 0.2 s under load and 25 s when idle. |

## Cost

Recording a step in memory takes 95 to 101 ns. It replaced the worker's own timing log. Exporting a worker's span over HTTP takes 16 to 17 µs in a batch of 100, and a batch of one
takes 109 to 147 µs, both with the receiver's share (`BenchmarkRecord`, `BenchmarkExport`).

CPU profiles of `run` with 14 workers at 600 jobs/s on 3 cores give these shares for the tracing packages, the memory history included:

| Sample | Seats | One worker | Load process |
|---|---:|---:|---:|
| A quarter, one run | 1.3% | 5% (5 profile samples) | 1.3% |
| An eighth, three runs | 0.8% | 2.4% (7 profile samples) | 1.3% |
| An eighth of 1,500 jobs/s of cost 0 on 7 workers, two runs | 1.2% | 0.9% (2 profile samples) | 1.7% |

At 12,000 jobs/s with 240 workers on 32 cores, the default sample is 3.3%. Four runs each alternated with `--sample-ratio 0`. The machine was saturated, with profiling on:

| | Tracing packages in the seats' profiles | CPU time of all processes, s |
|---|---|---|
| No sample, memory history only | 0.2 to 0.3% | 524, 475, 452, 447 |
| 3.3% | 0.9 to 1.05% | 465, 450, 448, 471 |

At the lower rates a quarter came too close to 2% in all, so the lab's default became an eighth. With timed compute a worker does nothing but move bytes, which is the worst case for its share.
The status page takes 0.5 to 0.6% of a seat there, most of it to rank the slowest jobs, and 1.0 to 1.4% at 12,000 jobs/s.
Comparing total CPU time on that shared machine showed nothing: three runs without tracing ranged from 51 to 60 s, and three that traced every job from 57 to 59 s.

## Wrong guesses

- **The last delivery before the certificate is the one that counted.** A device asks further seats while a proof is on its way. With 200 ms added to the device's link, the table showed 174. It now takes the first.
- **A checkpoint's wall time is close to its finality.** It is the median of the previous round's blocks, which after an idle round are up to 250 ms old. The list of slow jobs showed
  5,197 ms for a wait of 4,905. The seat now notes when each height became final, unless it was itself behind.
- **A paused seat falls behind the quorum.** With three paused, the quorum's round stops too, and the page blamed nobody. In a stall it now asks who lacks the next round.
- **An overdue extension means that every silent replica is late.** The log also replaces the runs of an owner that it stops trusting, before they are due, and the page named all three replicas.

## Result on the page

The browser test times `tallyport submit` from outside, which includes 30 ms or more for the process's start.

| Paused | Measured, ms | Shown, ms |
|---|---|---|
| The device's own seat, whose page is read afterwards | 1,200; 1,006; 1,652 | 1,146; 924; 1,506 |
| Three seats | 3,893; 3,897; 3,505 | 3,862; 3,854; 3,445 |

The second and third runs shared two cores. What stays invisible is the time that a device takes to ask another seat for a finished job, when its own seat pauses after the ack.
