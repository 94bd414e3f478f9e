# N37-3: calls of `Submit` with a user's kernel were reordered

State: fixed

Found by a model that wrote none of the code. Of 100 calls, 30 ms apart, 7 to 61 entered the log out of order at round trips of 20 to 200 ms.

**Cause.** A busy client asks for new kernel versions once a second. The calls shared that wait, woke together, and raced to `Start`.

**Fix.** Each call of a device waits until the previous one has started its job. Calls that have used half of their timeout do not (N40-2), and neither does
a job that the known manifest rejects, since that may wait without a bound.

**Test.** `TestOverlappingSubmitCallsOfAUserKernelKeepTheirOrder`.

**Cost.** A call with a built-in kernel can wait for the poll of an earlier call of its device.
