# V3: the verifier page took an edited certificate for the input

State: fixed

Found by a model that wrote none of the code. The message then said that "the certificate itself is valid".

**Cause.** A dropped file was recognized only by its `format`.

**Fix.** A proof's other keys identify it too, and the message names the valid certificate's file.

**Test.** "a dropped certificate with an edited format is not taken for the input" in `js/test/page.test.js`.

**Cost.** None.
