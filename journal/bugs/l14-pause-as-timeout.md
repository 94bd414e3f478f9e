# L14: a pause of the hosts failed a correct kernel's jobs as `kernel_timeout`

State: fixed

Found by a model that wrote none of the code. Everything was paused for 6 s during runs of 2 s.

**Cause.** The timeout was a deadline on a clock that includes the pause.

**Fix.** The timeout sums the intervals between the 20 ms checks, and one interval counts at most 250 ms.

**Test.** `TestPauseOfTheHostIsNoTimeout` in `internal/userkernel`.

**Cost.** None.
