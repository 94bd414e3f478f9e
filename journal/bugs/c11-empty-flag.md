# C11: `verify --input ""` exited 0 and checked no input

State: fixed

Found by a model that wrote none of the code. An unset shell variable gave the same output as a successful check.

**Cause.** An empty value stood for an absent flag. So it did for `manifest verify --id`, which skipped its check, and `submit --job-id`, which made a second job.

**Fix.** An empty value is a usage error for every flag but `--parameters` and `--reference`. For `--input` it is an unreadable file, as in `js/cli.js`.

**Test.** `internal/e2e/testdata/offline/proofs.txtar`.

**Cost.** None.
