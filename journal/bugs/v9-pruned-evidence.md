# V9: the status page reported cheating and listed no evidence

State: fixed

Found by a model that wrote none of the code. The heights with the evidence had been pruned.

**Cause.** The banner counts the log's evidence, and the table reads the ledger.

**Fix.** The empty table points to the archive.

**Test.** "points to the archive for pruned evidence" in `js/test/statuspage.test.js`.

**Cost.** None.
