# Metrics without a cost on the hot path

**Problem.** Metrics and charts need latency distributions, and a seat handles each job in microseconds.

**Choice.** Every part keeps plain counters under a lock that it holds anyway, and a scrape copies them.
`histogram.Histogram` is such a counter: an array whose index comes from the duration's bit length. The
status page subtracts two copies to get one second's percentiles. Prometheus' own histograms were not
measured.

| Cost, on a busy 32-core AMD EPYC, 3 runs | Time | Benchmark |
|---|---|---|
| Job duration, for every job | 3.9–4.0 ns | `BenchmarkObserve` |
| Ack latency, with a new slice of times for each height | 122–123 ns a job | `BenchmarkAckTimer` |
| Ack latency, with reused buffers (kept) | 33–39 ns a job | `BenchmarkAckTimer` |
| A scrape, without reading the parts | 2.3–2.6 ms | `BenchmarkScrape` |

The first ack timer assumed that one slice for each height was negligible. But a seat has only about 4
jobs of its own in a height, so the allocations were most of the cost. What remains includes two lock
acquisitions and one clock read for each height. Only the entry seat pays it.

The timer stops at the final checkpoint and not when the assignment is applied. That needs a queue, but
the earlier point would leave out the exchange of checkpoint signatures, which the device waits for.

## What the relays had made wrong

The status page and the alerts were written while seats carried each job. Real jobs through relays showed five faults, and no test had noticed any.

| Fault | Change |
|---|---|
| The ack latency's metric, chart and alert were empty, since only a seat's intake fed them. | The carrier's batches are sampled too, at most one each millisecond. |
| No alert saw a relay's refusals. | `TallyportWorkerRefusing`, and two panels for relays. |
| A timeline moved a direct certificate's delivery to the log's outcome: 303 ms for a wait of 211. | That delivery is marked, and keeps its time. |
| A seat's answer to the relay counted as the delivery to the device. | Only a device's session records it. |
| A relay's hedge can enter the log before the votes that the relay held, so the page blamed all three replicas. | It uses the order in which the votes reached the relay. Another owner's page lacks that, and still names all that fit. |
