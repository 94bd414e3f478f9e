# N14-11: seats with the same segments could not archive at once

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** One `archive` failed at a rename, or published another's partial file.
- **Cause.** All used one temporary name.
- **Fix.** Each uses a random one. The first to finish deletes the others, whose writers then verify its copy.
- **Tests.** `TestSeatsWithTheSameSegmentsArchiveConcurrently`.
- **Cost.** One directory listing for each copied segment.
