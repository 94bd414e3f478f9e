# N4-2: a CSV row with a bare quotation mark was still skipped above the header

State: fixed

Found by a model that wrote none of the code. `12" dome,cam-1` was not revoked.

**Cause.** A line that did not parse counted as a title.

**Fix.** Those lines are parsed leniently.

**Test.** `TestNoRowIsSkippedAsATitleOrInsideQuotes` in `internal/cli`.

**Cost.** None.
