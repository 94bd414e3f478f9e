# One sender for a directory, and a nonce for each job

## Problem

[Each process sent](sdk-outbox.md) the requests before its own, and uploaded only its own inputs. So one process could start the deadline of another's job. Assistance, heartbeat and progress files, and
the takeover of uploads made up for that, and four bugs stayed open (N13-4, N49-4, N56-1, N56-2). Through a relay, a request and its input travel together and in order, which that design cannot do.

A restored directory recognized an earlier run by content, capture time, wall clocks and marker files. After a step of a clock a job [ran twice](bug-k14-archived-job-runs-twice.md).

## Who sends

Only the last two options were built.

| Option | Verdict |
|---|---|
| A Unix socket in the directory | No polling, but a path of at most 107 bytes, a protocol, and still a heartbeat for SIGSTOP. `testing/synctest` cannot run it. |
| Each process reads its proofs from the seats | A handshake for each process, which was N13-4. It would still need a file to learn of refusals. |
| A sender stops with its last own job | Processes that stay alive then hand over after each job. At a round trip of 20 ms, the slowest of 25 jobs took 373 ms, where the test allows 336. |
| **The sender writes a report file for each job, and stops after its last `Collect`** | Chosen. |

The sender holds the lock of a numbered term, and rewrites a small file four times a second. An exit frees the lock. After 1.5 s of silence the others compete for the next term's lock, so exactly one wins.
The role is no safety mechanism, since all senders send the state's requests. A test removes the file, and runs three at once.

A caller's handle is only a proxy, also in the sender. So the sending code knows nothing of directories, and a takeover or a lost role creates or cancels handles that no caller sees.

TIMINGS

With real commands on a cluster of 392890d, two runs of 60 commands had 22 kills and 15 stops, and a copy of the directory from their middle was resumed afterwards. Each of the 119 queued inputs ran once.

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
- The guess was that this would remove over a thousand lines. LINES
