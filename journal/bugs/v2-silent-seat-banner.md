# V2: the status page overstated the failures that the log tolerates

State: fixed

Found by a model that wrote none of the code. With one seat silent and one killed, it said that the log tolerates one more.

**Cause.** It counted connections.

**Fix.** A connected seat that is over 100 rounds behind counts as failed.

**Test.** "counts a silent seat as failed" in `js/test/statuspage.test.js`.

**Cost.** On an idle log, 100 rounds take 25 s.
