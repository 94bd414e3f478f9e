# O15: some errors named no line, and a rejected workers' CSV enrolled rows

State: fixed

Found by a model that wrote none of the code. Nine invalid values in configuration files, manifests and CSV files showed it.

**Cause.** Those values were checked after the file had been read: by the seat, or by package `manifest`.

**Fix.** `manifest.ValueError` names the key, which the loader turns into a line. An error that the TOML decoder does not locate is found by bisecting the file. The policy's name, a CSV key's validity and a repeated worker key are checked while reading.

**Test.** `TestManifestErrorsNameLineAndKey` and `TestSeatErrorsNameLineAndKey` in `internal/config`, and `TestParseEnrollmentCSVErrors` in `internal/cli`.

**Cost.** The command validates each CSV key, as the seat does again.
