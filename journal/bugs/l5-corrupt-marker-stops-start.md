# L5: a corrupt upgrade marker stopped every start

State: fixed

Found by a model that wrote none of the code. After one flipped bit in the marker, `seat run` and `seat recover` exited.

**Cause.** The upgrade returned the marker's checksum error.

**Fix.** A damaged marker counts as absent, and is written again. Its bound on the signed heights becomes the snapshot's height, which is never lower than the lost one. A read error still stops the start.

**Test.** `TestDamagedMarkerIsWrittenAgain`.

**Cost.** That seat signs no height up to its snapshot again on request.
