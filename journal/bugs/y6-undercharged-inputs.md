# Y6: small inputs ran far longer than their cost (the kernels' part)

State: fixed

Found by a model that wrote none of the code. A PNG of empty DEFLATE blocks cost 50 ms and ran for 2 s, which got other owners' jobs refused.

- **Cause.** A block of 40 bytes can make `compress/flate` allocate 130 tables. The charge knew only the number of bytes.
- **Fix.** A pass over the stream sums the work for its blocks, and rejects the file beyond 20 ms plus twice its charge. Other slow structures are
  charged or bounded: PNG chunks and gray transparency, JPEG color conversion, and CSV columns, long cells and non-ASCII text.
- **Test.** `TestBlocksThatOutweighTheirChargeAreRejected`, `TestSlowStructuresAreCharged`, and `TestCostsOfRevision2Suffice`.
- **Cost.** Kernel revision 3. The pass adds about 15 to 50% to the time of a compressed PNG photo, at an unchanged cost.

Charging the blocks was rejected: counting them takes the whole pass, which a job of 50 ms would then get free with its `insufficient_cost`.
Charging the other structures in full failed `TestCostsOfRevision1Suffice`: released SDKs compute the cost themselves, so their jobs would be rejected.
Extra work therefore raises the charge only to a third of the total.

Single runs, wall time on a machine with a load average near 100, on which ordinary inputs took 1 to 2.5 times their cost:

| Input | Revision 2: cost, time | Revision 3: cost, time |
|---|---|---|
| Empty DEFLATE blocks | 50 ms, 1,894 ms | 50 ms, rejected after 6 ms |
| A million PNG chunks | 151 ms, 1,904 ms | 670 ms, 1,938 ms |
| 1-bit gray with transparency | 154 ms, 636 ms | 300 ms, 554 ms |
| Adobe RGB JPEG with one small scan | 91 ms, 385 ms | 230 ms, 339 ms |

A CSV preamble of 64 KiB still takes up to 0.3 s at a cost of 50 ms. It cannot grow beyond that.

On that overloaded machine the original case refused 43, 68 and 0 of 150 honest jobs in three runs. Its control, with ordinary jobs, failed
both of its runs, so these runs settle nothing about admission. How one owner's runs set a worker's measured speed is outside the kernels.
