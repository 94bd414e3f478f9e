# V4: the status page showed an old lookup as current

State: fixed

Found by a model that wrote none of the code. It called a job open 15 s after its certificate, and kept the previous job while a paused seat did not answer.

**Cause.** A lookup is one read, and nothing said when it was made.

**Fix.** An open job's note has the time of the read, and a lookup first clears the previous one.

**Test.** "dates an open job's state" in `js/test/statuspage.test.js`.

**Cost.** None.
