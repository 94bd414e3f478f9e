# V7: a newcomer's unused job ID opened its predecessor's job

State: fixed

Found by a model that wrote none of the code. After a replacement, the status page showed `owner6/cam/1` for `rail/cam/1`.

**Cause.** Both names map to one seat.

**Fix.** The name must be that of the seat's holder in the job's epoch.

**Test.** `TestNewcomersJobIDDoesNotOpenItsPredecessorsJob` in `internal/seat/statuspage`.

**Cost.** None.
