# RE8: workers ignored a kernel's input cost

State: fixed

Found by a model that wrote none of the code. A user's kernel declared most of its time in `input_cost_ms_per_mib`. In an overload, accepted jobs missed their deadlines, and two thirds of the runs were wasted.

**Cause.** The log charges the request's cost plus the input's. Relays and workers used only the first, so they accepted and started far more runs than the log admitted.

**Fix.** Each job and each run gets `Manifest.ComputeCostMs` once. The slot queue, the replies, the credit, the heartbeats, the relay's timeouts, the placement policies' `cost_ms` and the SDK's stall timers use that.

**Tests.** `TestInputCostFillsTheQueueAsTheRequestsCostDoes`, `TestSeatPolicyGetsTheInputCost`, `TestUnloggedRunsStayWithinTheCredit`, and the simulator's `TestInputCostKeepsTheThroughputInOverload`.

**Cost.** A search of the kernel list for each offer and run.
