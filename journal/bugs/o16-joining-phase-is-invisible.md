# O16: the phase `joining` had no metric and no page

State: fixed

Found by a model that wrote none of the code. On a waiting newcomer all series of `tallyport_seat_phase` were 0, and the operator address answered 404 (V6). `status.proto` omitted the phase too.

**Cause.** The list of phases lacked it, and a seat without state had no status page.

**Fix.** The list and the message name it. A joining or upgrading seat serves a short page with its phase, which reloads itself.

**Test.** `TestEarlyBinaryWaitsForTheAmendmentAndSaysSo`.

**Cost.** None.
