# T2: two engine tests allowed 45 s for progress instead of 2 and 3 s

State: fixed

Found by a model that reviewed the tests' history. The limits had been raised because the real clock made the tests fail on a busy machine.

`TestSeatsWithAFullBacklogServeTheSeatThatTheyWaitFor` and `TestLargePrivateChainDoesNotHaltTheEngines` run in fake time, with the same engines, WALs, TLS and workloads on a network in memory.
They have their limits of 2 and 3 s again, and the second keeps its ten commits instead of the original one. Both pass, so the longer limits had hidden no stall.

The first test's setup then failed once on an overloaded machine: a restarted seat's backlog never became full. It did not recur in 60 runs. Reading found two races that explain it, and both are removed.
The applier was blocked only after the seat had started, and the backlog before the crash could count bytes that were not synced.
