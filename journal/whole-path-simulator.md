# The simulator runs the whole path

The simulator ran consensus, the executor and the scheduler, with a stand-in that put requests and votes straight into the mempool. Most of the last round's bugs were in what it left out.
The relay, the replica and the sender are now state machines without I/O, so it can run them. A model that wrote none of them built this and found the bugs below.

## Choices

| Question | Choice | Instead of |
|---|---|---|
| The carrier | The real `carrier.Carrier`, with a clock and a connection that the simulator supplies. | Copying its decisions into functions. Three features landed in it during this work, and the simulator ran each without a copy. Bug 8 was in it. |
| The worker and the client | Models with the names of the real methods, about 900 and 500 lines. | Running them under `synctest`, which is not deterministic. The models can drift: one accepted unverified proofs until the credit's checker failed. |
| The stand-in | Deleted. The runs of severe seat faults use the real path too. | Two workloads. A seed of those still takes 0.25 s. A change of the relay now changes which seeds catch the rare planted bugs. |
| Proofs | The checker builds each job's proofs once from the final entries, and a seat serves those up to its ledger's height. | The real ledger and `deviceapi`, which have goroutines. |
| Leaks | A walk of the state machines by reflection. | A size method on each. The walk found bug 5 in a field that was minutes old. |
| Planted bugs of the path | One build for all 13, selected by an environment variable that only the overlay reads. | A build for each, at 9 s. |
| Slowness | A kind of run without excuses, and 12 small jobs after all faults, each with a limit on the delay. | The promises alone. Timeouts and the fallback hide nearly every bug from those: of the nine below, none broke one. |

## Bugs

All are fixed, each with a test that failed first (`internal/relay/liars_test.go`, unless another is named).

| | Bug | Effect | Found by |
|---|---|---|---|
| 1 | A job whose three votes differed had no proof timeout. | A lying carrier hid its extension and outcome for 3.4 s, and could have until the device turned to the seats. | service |
| 2 | The third denial reached the device as it was, also if a liar gave it. | 3 s of retry-after, also for the device's later jobs. With a false conflict, the device took its own relay for faulty. | service; the conflict by reading |
| 3 | Without its seat's sums, a relay took every sibling for faster (`relay_test.go`). | With that seat down, a distant relay's devices moved back and forth, and each move drains a pipeline. | service |
| 4 | A seat that had denied a request never got that job's votes, and its denial still counted after the ack. | One carrier fewer, and two liars could end an acked job at the relay. | reading |
| 5 | An idle relay kept the last jobs of its backlog (`port_test.go`). | Bounded memory. | bounded state |
| 6 | The unfinished upload of a half-open connection blocked its device's later jobs at that relay. | No answer until the device left, for up to a minute. | reading, then service after faults |
| 7 | Two silent owners doubled a job's reply timeout, and one honest miss made that the estimate for all jobs. | Each later silence of theirs cost up to 2.4 s, and held the device's queue. | service |
| 8 | A link that opened during a pause of the log got the stopped clock, and the carrier tracked the drift of all links together (`carrier/directory_test.go`). | Every batch of that relay had expired before it left, for up to 10 s. | service after faults |
| 9 | A worker without devices knew only its own seat's last clock (`worker/carriers_test.go`). | If that seat stayed down after the log had lost 10 s, the worker rejected every proof as too old and ran out of credit. | reading, then service with a staged outage |

No bug was found in `internal/sender`.

## Open bug

W1-clock: a relay extrapolates each seat's clock from the time at which it reads it. After a pause of its process, it reads old clocks as current. If they waited for over 2 s, each batch has expired
before it leaves, until the next clocks come, up to 10 s later. Its devices are refused, and move after 5 s. One of 1,000 seeds showed it, as a delay of 6.5 s. A fresh clock from the refusing
seat alone does not help, since the estimate is the third-highest. A relay could ask all seats for theirs after a refusal of an expired batch.
[It was later fixed](cpu-overload.md#w1-clock) more simply.

## Wrong checks and models

Each of these failed a seed, and the fault was the simulator's.

- Devices offered more than their uplinks carried, or than the last three honest workers could run. Both are outside the promises, so the load now has those limits, and the fallback a send window.
- A copy of an input counted as alive although its worker had dropped it before its seat listed the job.
- The standing's check ignored the documented penalty for lost inputs.
- Recovering seats counted toward the quorum of the 30 s.
- Rivals were expected to use workers that were busy with their own devices' jobs.
- A service run had a dead seat beside two lying ones, which leaves only four timely seats. It showed stalls of 1 s; a race now takes a third rival.
- The fallback's model offered an input to all replicas at once, which congested slow uplinks until jobs failed. It now runs as many as the SDK: one for the first copy of a large input that is on time, and otherwise three.
- Workers dialed each other at their first job, where the product connects ahead. At a round trip of 40 ms, those offers timed out, and two liars got the job: 1.7 s.

## What needs a decision

- **An outage spends honest credit.** Each retry of a refused job runs outside the log, and only a sixteenth of later work repays that. With a few devices and 8 slots a worker, 3 to 13% of the
  offers were held after an outage of 5 minutes, and none after 1 minute (three seeds each). More devices should get there sooner. A held run waits for the log.
- **A gateway that dies during the fallback can get its owner penalized** for a minute. On a fleet of 2 slots a worker, four jobs sufficed.
- **A batch outlives its inputs in an outage,** since it expires in log time and workers drop inputs in real time. After 7 s without a quorum, a refused job of a device that has left is logged, and fails.
- **A worker that restarts while its seat is down** has no directory, and is unused until that seat returns.

## Campaigns

On four cores, while the code changed: about 3,000 seeds of `TestPathSeeds` and 2,800 of `TestServiceSeeds`, some of them the same seeds on different builds. Then, on new seeds after the last fix:

| Run | Seeds | Certified jobs | Violations |
|---|---|---|---|
| `TestPathSeeds` | 1,000 from 20,001 | 116,423 | 1 (W1-clock) |
| `TestServiceSeeds` | 500 from 20,001 | 69,006 | 0 |

The path's runs had 272 faults of over 10 s, 604 failovers of a device and 2,051 takeovers of an acked job. Their 713 failed jobs were those of liars or of devices that had died, or overlapped such a fault.
`TestSeeds` and `TestAmendmentSeeds` ran only their default 512 and 128 seeds on the real path. All 33 planted bugs were caught, those of the path within 14 seeds and the rarest at seed 1,632.
