# TC2: a worker outside its owner's new networks went on as a relay

State: fixed

Found by a model that wrote none of the code.

**How it showed.** After an amendment narrowed `worker_networks`, `worker list` showed the worker as down, and it carried another 184 jobs in 20 s.

**Cause.** The end of the epoch only marked it as down. Carriers and the log accept a relay that has a delegation.

**Fix.** It also loses its delegations, so all seats close its links. It gets one again with a status from an allowed address.

**Test.** `TestWorkerOutsideItsNewNetworksLosesItsDelegation`.

**Cost.** Its votes that are in flight no longer count. Those runs were moved already.
