# K10: an input that bypassed its relay was not kept, and often not counted

State: partly fixed

Known from the manual of claims. A model that wrote none of the code noticed that a relay on a 4 Mbit/s link sometimes kept no input.

**Cause.** Only a worker of the device's owner keeps an input, and replicas serve only the workers in a task. They dropped the input with the job. A first fix let the relay pull for 20 s, but it asked another replica every 500 ms while the rate seemed low, so three copies shared a slow link.

**Fix.** [The relay pulls after the job](../docs/workers.md#pulls-after-a-job), one transfer at a time, for 60 s. For a job without a running relay, each seat derives another from the log, and sends it with the task's end, in the existing messages. The owner's seat [keeps those ends until any of its workers takes them](bug-n27-1-pending-ends.md), also across its restart. A worker remembers the last 4,096 to 8,192 requests whose inputs it kept, since without that one seat crash made its workers count 34 kept inputs as not received. Pulling during the job was rejected: it would load the slow link that the device has avoided.

Inputs kept, on real processes, in one run each:

| Case | Before | After |
|---|---|---|
| The owner's only worker is stopped four times for 6 s | 19 of 78 | 85 of 85 |
| The owner's seat is killed during 30 jobs, and returns 5 s after them | 0 | 30 |
| 4 Mbit/s to the relay, one input of 5 MB | 0 | 1 |
| The same, one of 14 MB | 0 | 1 |
| The same, six of 1.5 MB | 2 | 6 |

**What remains.** An input is lost if no worker of its owner can pull it within 60 s (`TestInputIsKeptAlthoughAllOwnWorkersAreDownForAMinute`, expected to fail). Only rivals' memory has it then, so any longer time is another bound. The device would have to keep the input until a worker confirms it, which is a new protocol and is not built.
It is also lost if the owner's seat returns by a snapshot, which holds no ended job (`TestInputIsKeptAlthoughItsSeatReturnsByASnapshot`, expected to fail),
or if a relay that was running at the job's end crashes during its pull (`TestInputIsKeptAlthoughItsRelayCrashesAfterTheJob`, expected to fail). No seat knows of that pull.
Two fixes were only reasoned. Replicas could list the inputs that they hold, but after a snapshot the seat could not check that such a job is in the log, so a rival could fill the owner's disk.
A relay could confirm each kept input, which changes the messages between a seat and its workers.
`not_received_total` also counts an input that a relay wrote just before it crashed.

**Tests.** `TestTransfersDoNotCompeteForTheSlowLinkOfARelay`, `TestInputIsKeptAlthoughItsSenderFailsLate` and `TestIdleRetainedInputsAreBoundedAndDelayNoDrain` in `internal/worker`. `TestInputIsKeptAlthoughItsRelayWasDown`, `TestInputIsKeptAlthoughItsSeatWasDown`, `TestRelayPullsNoInputThatItKeptBeforeTheReplay` and `TestJobThatEndsWithoutItsRelayIsCounted` in `internal/seat/dispatch`.

**Cost.** One more transfer for such a job, also over links that are so full that the seat named no relay. Replicas hold such inputs in up to a quarter of their input memory, which jobs can take back. A drain waits for transfers in progress. A seat looks up the relay of each ended task that concerns its owner.
A check that expects no input memory 35 s after the last outcome therefore fails. With 65 s it passed in three fault scenarios.
