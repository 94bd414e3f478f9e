# L4: `seat init` missed a live log on a slow link

State: fixed

Found by a model that wrote none of the code. At a round trip of 1.2 s, or of 0.46 s after an amendment, it created a trusted directory for keys that had signed.

**Cause.** A timeout after 3 s counted as "not live".

**Fix.** Any later epoch proves a live log. A seat gets 5 s to accept a connection, and 30 s to answer. If it accepts and then times out, the command exits with 75. An address that accepts nothing still passes, as all do at the founding.

**Tests.** `TestInitDoesNotTakeATimeoutForAnUnstartedLog`, `TestInitTakesALaterEpochForALiveLog`.

**Cost.** A silent listener at a seat's address blocks `seat init`. A lying seat could already do that.
