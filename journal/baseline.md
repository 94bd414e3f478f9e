# Baseline

The tag `baseline` is commit f8737ba0145fb01111c89fbedff9499fca746067. It is the first commit that runs the main job end to end with
all its tests passing and also has the lab, so that later versions can be measured against it with the same commands.
One lab test, of a host that restarts, failed there on a loaded machine.

Its first figures:

| Driver | Result |
|---|---|
| `go test ./client -bench BenchmarkJobs` (the SDK against a fake log with real proofs) | 19,000 to 31,000 jobs/s on a machine with a load average of 12 to 70 |
| `tallyport demo` | 2.5 s for the cluster's start, three jobs and its stop |

[The performance page](first-release-figures.md#against-the-baseline) compares it with the current version.
