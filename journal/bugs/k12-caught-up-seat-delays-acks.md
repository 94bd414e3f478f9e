# K12: with two seats silent, one that had just caught up delayed acks by up to 1.75 s

State: fixed

Found by a model that wrote none of the code, in [a review](../block-availability.md#the-fifth-independent-attack). A snapshot needed that seat's signature, which
it gives only once the earlier heights are final.

**Cause.** The seat got the signatures of 255 heights for each request, and sent one request every 100 ms.

**Fix.** After a full answer it asks the same peer for the next heights at once, unless another peer's answers are ahead. A peer serves 8,192 consecutive
heights in a burst, and 20 answers a second in the long run, as before. What remains is the 100 ms before the first request, a round trip for each 255 heights, and
the time to verify the signatures.

A peer also repeats an answer only after 8 ms for each of its heights. Six answers of about 120 KB every 100 ms would fill a slow link.

**Tests.** `TestSeatThatCaughtUpDelaysASnapshotByOneRequest`: 2,000 heights take 0.11 simulated seconds, where the review measured 0.95. `TestLedgerReadsOfOnePeerAreBounded`.

**Cost.** A full answer that is lost in a disconnection is repeated 2 s later.
