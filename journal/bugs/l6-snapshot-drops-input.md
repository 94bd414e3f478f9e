# L6: a recovering seat made its worker drop an open job's only input

State: fixed

Found by a model that wrote none of the code. After its seat had lost its disk, the relay reconnected, got no tasks, and the job failed as `input_unavailable`.

**Cause.** Installing a snapshot admitted the workers, although that state was older than their tasks.

**Fix.** Only a seat that has caught up admits workers. A snapshot sends tasks only to those that are already connected, whose tasks came from an older state.

**Test.** `TestSnapshotOfASeatThatHasNotCaughtUpEndsNoTask` in `internal/seat/dispatch`.

**Cost.** The workers of a recovering seat connect after its catch-up instead of during it.
