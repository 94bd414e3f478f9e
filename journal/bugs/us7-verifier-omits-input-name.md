# US7: the JavaScript verifier gave one report for every named input

State: fixed

Found by a model that wrote none of the code. The back photo of a job, labeled as the front one, got the same report as the real front photo.

**Cause.** `verifyInput` dropped the entry that matched.

**Fix.** It stores the matching names in the result, as `matched_input_names`. The command, the page and `summarizeProof` state them with that input's size.

The same tester suspected that `{2: a, 1: b}` reaches the kernel in another order than it was written. It did: an object lists integer names first, in ascending order, before
the library sees it. The written order cannot be recovered, so an object with several inputs and such a name is a `TypeError` that asks for a `Map`.

**Tests.** `states which named input a file is`, `the page states which named input a file is`, `rejects an object of named inputs whose order JavaScript does not keep`.

**Cost.** A program that passes such an object must change to a `Map`, even if its names were in ascending order.
