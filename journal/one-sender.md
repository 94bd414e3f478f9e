# One sender for a directory, and a nonce for each job

## Problem

[Each process sent](sdk-outbox.md) the requests before its own, and uploaded only its own inputs. So one process could start the deadline of another's job. Assistance, heartbeat and progress files, and
the takeover of uploads made up for that, and four bugs stayed open (N13-4, N49-4, N56-1, N56-2). Through a relay, a request and its input travel together and in order, which that design cannot do.

A restored directory recognized an earlier run by content, capture time, wall clocks and marker files. After a step of a clock a job [ran twice](bugs/k14-archived-job-runs-twice.md).

## Who sends

Only the last two options were built.

| Option | Verdict |
|---|---|
| A Unix socket in the directory | No polling, but a path of at most 107 bytes, a protocol, and still a heartbeat for SIGSTOP. `testing/synctest` cannot run it. |
| Each process reads its proofs from the seats | A handshake for each process, which was N13-4. It would still need a file to learn of refusals. |
| A sender stops with its last own job | Processes that stay alive then hand over after each job. At a round trip of 20 ms, the slowest of 25 jobs took 373 ms, where the test allows 336. |
| **The sender writes a report file for each job, and continues until it exits** | Chosen. Without a relay it begins no further input after its last `Collect`, since it would start a deadline that it may not meet. |

The sender holds the lock of a numbered term, and rewrites a small file four times a second. An exit frees the lock. After 1.5 s of silence the others compete for the next term's lock, so exactly one wins.
The role is no safety mechanism, since all senders send the state's requests. A test removes the file, and runs three at once.

A caller's handle is only a proxy, also in the sender. So the sending code knows nothing of directories, and a takeover or a lost role creates or cancels handles that no caller sees.

These are concurrent `submit` commands on one directory, until the last has exited: the median and range of five alternating runs, in ms. The commands and a cluster with 7 workers shared three cores of a busy machine.
The jobs requested 1 ms, so each got a certified rejection, and compute is no part of the time.

| Commands | Before | One sender, through seats | And through a relay | CPU of a command, in that order |
|---|---|---|---|---|
| 1 | 104 (91 to 149) | 83 (68 to 110) | 86 (67 to 92) | 49, 46, 42 |
| 8 | 355 (334 to 627) | 321 (270 to 401) | 298 (226 to 355) | 57, 42, 42 |
| 64 | 3,392 (3,237 to 3,958) | 2,090 (1,802 to 2,330) | 1,999 (1,738 to 2,848) | 87, 55, 53 |

Only the last row is beyond the noise. With jobs of 50 ms, the cluster's compute hid most of it: 9.0 s against 7.9.

Five runs of 60 real commands had 53 kills and 46 stops, two of them on a cluster of 392890d. A copy of the directory from the middle of each was resumed afterwards. All 297 logged jobs were certified, and no input ran twice.

## Finding an earlier run

A nonce tells a run from an equal job, but the seats have no index of nonces, and an archived request leaves only the head's digest. So the client still reads the requests that its state lacks. The question is which it may skip.

| Option | Verdict, by reasoning |
|---|---|
| An index of nonces at the seats | One more index entry for every job of the port, for a rare event. It would end at the archive too, and 392890d would need the search anyway. |
| Skip none | No clock at all. But a replaced device that queues jobs offline, and whose old jobs are archived or over 1,024, would have to retry every one. |
| **Skip what is older than the job, by clocks that nobody can set** | Chosen. The job's age comes from the boot ID and the uptime, and a request's age from the log clock, which the head's response now states. Without a known age, none is skipped. |

The wall clock can only raise the age, which covers a restored virtual machine once its clock is set. Nine faults of clocks are tested, each with a first run that is logged, archived or absent.

The search also replaced the record of a request's lost predecessor, and a file of its progress became a field of the state.

## What it costs, and what remains

- A job that never ran needs `Retry` after a reboot, if its state is old and the missing requests are archived or over 1,024. Before, it ran, and that was K14's first open case: the two histories cannot be told apart.
- A job that a copy runs, and the seats prune, within seconds of its queueing still runs twice. The seats' bound on the age of pruned requests is some seconds too low, so without this exception a new job fails just after a prune.
- A process with open jobs polls three files, every 1 to 50 ms. An idle one does not.
- The guess was that this would remove over a thousand lines. It removed about 1,290 lines of the client, and added about 1,230: reports, the role and the search are not much shorter than what they replace.
  What shrank is the interface to the sending code, to one hook for events and one predicate.
