# GW2: A gateway filled its own reserve, and neither finished nor started

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With 270 MiB free, 52 waiting uploads of 5 MB were stored at once. Under 32 MiB were left, so no result could be stored, and no input deleted.
- **Cause.** Admission did not count the inputs that were still in memory, and concurrent writes all passed one check of the free space.
- **Fix.** A new job needs room for all unwritten inputs and for the open jobs' results, above half of `min_free_mib` and at least 64 MiB. An input file checks the space before each 32 KiB, and leaves 48 MiB.
- **Test.** `TestEachAcceptedInputHasRoomOnTheDisk`.
- **Cost.** One `statfs` for each 32 KiB of a stored input. Near `min_free_mib`, jobs are refused earlier.
