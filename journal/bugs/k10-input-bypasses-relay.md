# K10: an input that bypassed its relay was not kept, and often not counted

State: partly fixed

Known from the manual of claims. A model that wrote none of the code noticed that a relay on a 4 Mbit/s link sometimes kept no input.

**Cause.** Only a worker of the device's owner keeps an input, and replicas serve only the workers in a task. They dropped the input with the job. A first fix let the relay pull for 20 s, but it asked another replica every 500 ms while the rate seemed low, so three copies shared a slow link.

**Fix.** [The relay pulls after the job](../../docs/input-transfers.md#pulls-after-a-job), one transfer at a time. It must start within 30 s, and finish within 60 s. For a job without a running relay, each seat derives another from the log, and sends it with the task's end, in the existing messages. The owner's seat [keeps those ends until any of its workers takes them](n27-1-pending-ends.md), also across its restart. It does the same once a relay loses its link before it has reported a streamed input's arrival, which a relay now also reports after the job, in the existing message. A worker remembers the last 4,096 to 8,192 requests whose inputs it kept, since without that one seat crash made its workers count 34 kept inputs as not received. Pulling during the job was rejected: it would load the slow link that the device has avoided.

Inputs kept, on real processes, in one run each. All rows but the last were measured while replicas waited 60 s:

| Case | Before | After |
|---|---|---|
| The owner's only worker is stopped four times for 6 s | 19 of 78 | 85 of 85 |
| The owner's seat is killed during 30 jobs, and returns 5 s after them | 0 | 30 |
| 4 Mbit/s to the relay, one input of 5 MB | 0 | 1 |
| The same, one of 14 MB | 0 | 1 |
| The same, six of 1.5 MB | 2 | 6 |
| Both workers are killed during a throttled pull after three jobs, and one returns | 2 | 3 |

**The time limit.** Replicas first held every such input for 60 s, although only one of them sends it. That failed a check in three fault scenarios, which expects no input memory 35 s after the last outcome.
Now a replica holds an input beyond 30 s only while that owner's workers pull from it, and the three pass. Holding it only during its own transfer [lost backlogs](n39-4-paused-relay-loses-backlog.md).
Also halving the time for which a transfer may wait behind others was built and undone: the extra transfers lost 4 of 54 inputs in nine simulated backlogs.
Freeing the other replicas' copies after a pull was only reasoned. It needs a new message, and the limit would still have to cover an owner whose workers stay down.

**What remains.** An input is lost if no worker of its owner starts to pull it within 30 s (`TestInputIsKeptAlthoughAllOwnWorkersAreDownFor45Seconds` and `TestInputIsKeptAlthoughAllOwnWorkersAreDownForAMinute`, expected to fail). Only rivals' memory has it then, so any longer time is another bound. The device would have to keep the input until a worker confirms it, which is a new protocol and is not built.
It is also lost if the owner's seat returns by a snapshot, which holds no ended job (`TestInputIsKeptAlthoughItsSeatReturnsByASnapshot`, expected to fail),
or if the relay crashes during its pull and the seat restarts too (`TestInputIsKeptAlthoughItsRelayAndSeatCrashAfterTheJob`, expected to fail). The relay's crash alone suffices for an input of at most 32 KiB, whose arrival is not reported.
A very slow link delays or loses inputs too: with the second worker also limited to 160 kbit/s, one of 100 KB was still missing 25 s after 19 of 100 simulated crashes, and after none without the seat's probes of 256 KiB (`TestInputIsKeptOverASlowLinkAlthoughItsRelayCrashesAfterTheJob`, expected to fail).
Most such inputs arrive later: after 75 s, 0 of 12 were missing at that rate, and 1 of 12 at half of it.
Two fixes were only reasoned. Replicas could list the inputs that they hold, but after a snapshot the seat could not check that such a job is in the log, so a rival could fill the owner's disk.
The seat could store each end that its relay has not confirmed, which would add synced writes to plain use.
`not_received_total` also counts an input that a relay wrote just before it crashed.

**Tests.** `TestTransfersDoNotCompeteForTheSlowLinkOfARelay`, `TestInputIsKeptAlthoughItsSenderFailsLate` and `TestIdleRetainedInputsAreBoundedAndDelayNoDrain` in `internal/worker`. `TestInputIsKeptAlthoughItsRelayWasDown`, `TestInputIsKeptAlthoughItsSeatWasDown`, `TestInputIsKeptAlthoughItsRelayCrashesAfterTheJob`, `TestNoWorkerPullsAnInputThatACrashedRelayHasReported`, `TestRelayPullsNoInputThatItKeptBeforeTheReplay` and `TestJobThatEndsWithoutItsRelayIsCounted` in `internal/seat/dispatch`.

**Cost.** One more transfer for such a job, also over links that are so full that the seat named no relay. Replicas hold such inputs in up to a quarter of their input memory, which jobs can take back. A drain waits for transfers in progress. A seat looks up the relay of each ended task that concerns its owner.
An outage of 30 to 60 s loses inputs that the longer limit kept, and so does a sender that fails after 30 s, if the other replicas have had no pull for 20 s (`TestInputIsKeptAlthoughItsOnlySenderCrashes`, whose later case is expected to fail). A relay that loses its link just after a pull can cause a second copy.
