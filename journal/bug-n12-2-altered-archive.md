# N12-2: an altered archive replaced a seat's valid entries

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** A start deleted the seat's own segment in favor of a restored one with a changed byte and valid checksums, and served that for good. A chunk with a false height stopped the seat.
- **Cause.** The start, reads, `archive` and `prune` took valid checksums as proof of a copy.
- **Fix.** Reads verify the entries that the process did not store itself, and an invalid one makes its chunk a gap. A start verifies overlapping segments and the last chunk. Between different checkpoints the signatures decide, then the chain of digests, and both files stay. `archive` and `prune` compare a copy with the own bytes, or else verify its signatures, and for a gap its chain.
- **Tests.** `internal/ledger/altered_test.go`. The fixture `newTinySegment` now has five signatures instead of one, since reads verify them.
- **Cost.** An index rebuild, a read of an older entry, a restore that overlaps and the pruning of a gap verify signatures, for which an audit takes about 30 µs of CPU per job. A rebuild took about 6 µs per job; the new rate was not measured. Salvaging an altered segment blocks the writer while it is verified.
- **Open.** Only reasoned, and without a test: a restored forgery under retired keys that overlaps nothing is served, and only `audit verify` shows it. An entry of an unknown epoch above the seat's height is kept, since it may be genuine, so it can open a false gap.
