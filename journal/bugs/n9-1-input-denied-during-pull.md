# N9-1: `job input` denied an input that its relay was still pulling

State: fixed

Found by a model that wrote none of the code. After a direct upload over slow links, the command exited 1 for 2 s, and then succeeded.

**Cause.** [K10](k10-input-bypasses-relay.md)'s pull follows the job's end, and a query looked only at the store.

**Fix.** While an open or retained task waits for the input, the worker answers with a temporary error. In the case that showed the bug, the first command then returns the input.

**Test.** `TestInputIsNotDeniedWhileItsRelayAwaitsIt` in `internal/worker`.

**Cost.** Each query scans the worker's tasks.
