# Z3: A test of the handshake charge failed in about 3% of runs

State: fixed

Found by CI.

- **Symptom.** `TestApplicationDataAndPaddingLeaveNoGrowingCharge` found 16,389 or 16,493 held bytes, against its limit of 16,384. That happened in 51 of 1,800 runs on busy cores.
- **Cause.** The test was wrong. It read the lease's held bytes when its handler returned, and the server releases the request's header, of 5 or 109 bytes, just afterwards. The rest is the fixed charge for a large TLS buffer, which equals the limit.
- **Fix.** The handler reads the held bytes itself, and subtracts its header. The test then waits until the total is within the limit too. The limit and the workload are unchanged.
- **Test.** It passed 6,000 of 6,000 runs on the same cores. It still fails if the meter sums all padding.
- **Cost.** None.
