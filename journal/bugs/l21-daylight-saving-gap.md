# L21: cold-chain missed a daylight-saving step after a reading on Saturday

State: fixed

Found by a model that wrote none of the code. An excursion was certified as one hour too long.

- **Cause.** Only the start of a gap was tested.
- **Fix.** Every hour of a gap of up to a week is tested. So are gaps that are an hour short, steps on a Friday or Saturday, and irregular gaps on the usual dates.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "daylight-saving step", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
- **Sparse logs.** That fix rejected a log with two readings a day across such a night. A gap that is neither the longest nor the shortest of those near it is now allowed, unless an excursion spans it. `TestOrdinaryShipmentsAreRead`, "sparse log across a skipped hour", had 500 rejections of 500, and has none. Other gaps still need `time_zone`.
