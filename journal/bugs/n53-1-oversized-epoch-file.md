# N53-1: A huge sparse `epochs.json` in a shared archive crashed seats

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After `truncate -s 1T ARCHIVE/epochs.json`, each seat that archived ran out of memory. With 1 GiB, a seat peaked at 2.1 GiB and wrote a real 1 GiB copy.
- **Cause.** Every reader allocated the file's size, and `epochs.QuarantineFile` copied the content.
- **Fix.** Seats, audits, workers and devices read it through `epochs.ReadFile`. A file with more bytes (86 MiB) or elements than 1,024 proofs need is invalid. The quarantine makes a hard link or, failing that, renames the file.
  With 1 TiB, the seats now peak at 47 MiB.
- **Test.** `TestOversizedEpochFileIsKeptWithoutACopy`.
- **Cost.** The kept file has a random name, so concurrent or failed attempts may leave several links to it. Without a hard link, `epochs.json` is absent until it is replaced, and a concurrent `archive` may have to be repeated.
- **Unchanged.** A sparse `PRUNED`, or a chunk header with a false size, still costs up to 1 GiB for one read. That is the format's limit.
