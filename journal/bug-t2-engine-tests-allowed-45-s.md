# T2: two engine tests allowed 45 s for progress instead of 2 and 3 s

State: fixed

Found by a model that reviewed the tests' history. The limits had been raised because the real clock made the tests fail on a busy machine.

`TestSeatsWithAFullBacklogServeTheSeatThatTheyWaitFor` and `TestLargePrivateChainDoesNotHaltTheEngines` run in fake time, with the same engines, WALs, TLS and workloads on a network in memory.
They have their limits of 2 and 3 s again, and the second keeps its ten commits instead of the original one. Both pass, so the longer limits had hidden no stall.
