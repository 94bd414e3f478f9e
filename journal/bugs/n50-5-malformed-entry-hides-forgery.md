# N50-5: A malformed entry hid a forgery from the chain check

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Three retired keys and two owners rewrote an outcome in an archived segment, and added a byte to the first entry of its chunk. A seat that restored it served the forged outcome, although it had the genuine digests.
- **Cause.** `listCheckpoints` skips the rest of a chunk after an entry that it cannot read or decode. `removeForgedSegments` still marked the whole segment as checked, and a lookup decodes only the entry that it needs.
- **Fix.** If a segment yields fewer checkpoints than it has heights, the check marks nothing as checked. It salvages that segment, which drops the invalid chunks, and runs again. After a passing I/O error it just runs again.
- **Test.** `TestMalformedEntryHidesNoForgeryFromTheChainCheck`.
- **Cost.** Only for a ledger with such a segment: the check is repeated, and the salvage of an altered one verifies its signatures, as after a read.
