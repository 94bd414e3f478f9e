# N12-4: a stopping seat answered 499 without Retry-After

State: fixed

Found by a model that wrote none of the code.

**Cause.** The shutdown canceled the calls' contexts before it closed their connections.

**Fix.** An interceptor turns a cancellation into `unavailable`.

**Test.** `TestStoppingSeatRefusesWithRetryAfter`.
