# N9-2: valid slow runs missed their deadline behind a backlog

State: fixed

Found by a model that wrote none of the code. Beside their owner's backlog of a 2 s kernel, 3 of 6 jobs that computed for 7 s, within `timeout_ms`, ended as `deadline_exceeded`. That kernel's short jobs took over 20 s.

**Cause.** The attempt at [K17](k17-spinning-kernel.md) suspended an overdue run every 200 ms, and it then waited for a whole run of the other kernel. No release has that.

**Fix.** That part is undone: an overdue run continues without a slot. A valid slow run looks like a spinning one until it ends, and admission has counted only its cost, so any slot that it holds or waits for can fail an accepted job. Longer slices were not built for that reason.

**Test.** `TestComputingOverrunDoesNotWaitForOtherRuns` in `internal/worker`.

**Cost.** K17's oversubscription is open again.
