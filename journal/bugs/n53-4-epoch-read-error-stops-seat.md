# N53-4: One read error on `epochs.json` at an amendment stopped a seat

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** One read of `epochs.json` failed with EIO while an amendment was enacted, and the seat exited with 1.
- **Cause.** Since the fix of N50-3, `epochs.QuarantineFile` had to read the file to keep it.
- **Fix.** After an EIO it keeps the file by a hard link or a rename, which needs no read, and the seat writes its proofs.
- **Test.** `TestUnreadableEpochFileIsKeptAndReplaced`.
- **Cost.** Such an error leaves an `epochs.RANDOM.json.corrupt`. A read error at a start still stops that start.
