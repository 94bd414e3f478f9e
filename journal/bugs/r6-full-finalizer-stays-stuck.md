# R6: a seat with a full finalizer stayed stuck, and five connected seats halted

State: fixed

Suspected in [a review](../block-availability.md#the-sixth-independent-attack), and shown by a model that wrote none of the code. A seat replayed over 8,192 heights
from its peers' WALs. Two peers had pruned them, two had lost their ledgers, and two were down. It stayed at final height 11.

**Cause.** The seat can hold 8,192 heights that lack signatures. Every anchor lay above those, and two claims of pruning are too few for a skip. The full finalizer
blocked the applier, which is also the only goroutine that installs snapshots.

**Fix.** Since [K1](k1-one-honest-copy.md), a final snapshot checkpoint proves that three honest seats have stored every lower height. The collector keeps the newest
one, however far ahead. If a height has waited 5 s and the seat has not computed that snapshot, it skips to the height before it. That frees the applier, which
goes on by blocks, or fetches a snapshot if they are gone. The seat also passes the checkpoint on, in case faulty seats showed it to nobody else.

Fetching the snapshot on another goroutine was rejected on paper. The state runs up to nine heights ahead of the finalizer, so a snapshot among
those could be neither computed nor installed. It would also download a state that the seat can compute.

**Tests.** `TestFullFinalizerContinuesAtAFinalSnapshot`, with the snapshot 1 and 200 heights beyond the limit, and `TestOnlyAFinalSnapshotLetsASeatSkipOverdueHeights`.

**Cost.** Such a seat waits 5 s, and the skipped heights are a gap until it has backfilled them.
