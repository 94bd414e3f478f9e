# TA2: a batch with large outputs congested a slow link

State: fixed

Found by a model that wrote none of the code.

**How it showed.** At 128 kbit/s, `submit` of 32 jobs with outputs of 65 KB gave up after 220 s and 3.5 MB, with 11 certificates.

**Cause.** The relay put three outcomes in a frame, which took 12 s. After 10 s without a whole frame, the device asked three seats for copies of every outcome.

**Fix.** A batch of answers, from a relay or a seat, has at most 64 KiB of outputs. That helps released devices too. The batch now takes 143 s and 2.3 MB.

To count the bytes of an unfinished frame as progress was rejected: a relay that trickles would hold a job past its deadline. A device without a relay still asks up to three seats for an overdue outcome.

**Test.** `TestBatchHasAtMostTheBytesOfOneLargestOutput`.

**Cost.** One more frame and checkpoint for each 64 KiB of outputs.
