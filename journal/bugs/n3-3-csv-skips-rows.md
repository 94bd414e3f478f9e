# N3-3: `revoke --csv` and `enroll --csv` skipped valid rows, and exited 0

State: fixed

Found by a model that wrote none of the code. A file was sorted with its header, or had two ditto marks in an ignored column. Listed devices kept their keys.

**Cause.** Any row above the header was a title, and a quoted cell could span any lines.

**Fix.** A line that would be an entry by itself is an error with its number, above the header or inside a quoted cell.

**Test.** `TestNoRowIsSkippedAsATitleOrInsideQuotes` in `internal/cli`.

**Cost.** In a list without keys, a title that is a valid name must be deleted.
