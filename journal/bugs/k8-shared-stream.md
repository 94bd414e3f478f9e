# K8-stream: one owner used up the unanswered queries of a shared stream

State: fixed

Found by reading, by the model that worked on K8, and staged in a test. It concerns a gateway with devices of several owners.

**Cause.** A seat stopped reading a stream at 1,024 unanswered queries, also if they only waited for one owner's window.

**Fix.** Those no longer count. Each owner may have 8,192 of them on a stream, and further ones are refused at once.

**Test.** `TestBacklogOfOneOwnerUsesUpNoOtherOwnersQueries`.

**Cost.** In an overload, a stream holds up to about 6 MB for each owner, which counts against its connection.
