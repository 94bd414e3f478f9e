# N18-2: the heartbeat of a process without a network prevented assistance

State: fixed

Found by a model that wrote none of the code. Its job failed, and the other process of the directory blocked for 25 s.

**Cause.** The heartbeat of [N13-4's fix](n13-4-inline-inputs-of-a-shared-directory.md) had no time limit before the process got its ack.

**Fix.** A process writes it only while it has a transfer or a connection to a seat. Since those may be silent, the other process ignores it from 12 s after its own ack.

**Test.** `TestInlineInputOfAProcessWithoutANetworkGetsAnAssistant`.

**Cost.** A process that is still connecting can get a needless assistant.
