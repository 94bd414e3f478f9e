# N3-2: `audit certificates --job-id` exported another owner's job

State: fixed

Found by a model that wrote none of the code. After a replacement, an unused ID of the newcomer gave its predecessor's certificate.

**Cause.** Both names map to one seat.

**Fix.** The filter compares the name with the seat's holder in the assignment's epoch.

**Test.** `TestJobIDOfAnotherHolderOfTheSeatSelectsNothing` in `internal/audit`.

**Cost.** None.
