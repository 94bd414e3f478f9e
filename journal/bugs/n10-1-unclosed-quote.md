# N10-1: the fix of N4-3 let `revoke --csv` skip rows inside an unclosed quotation mark

State: fixed

Found by a model that wrote none of the code. A list without keys had a stray mark in its first and third row.

**Cause.** An enclosed line counted as an entry only with a key or a ditto mark.

**Fix.** In a file without keys, a valid name beside another cell suffices.

**Test.** `TestQuotedLineWithANameIsAmbiguousInAListWithoutKeys` in `internal/cli`.

**Cost.** Such a file is refused, with the line, if a multi-line cell has a line like `Kaldmark, Norway`. Nothing tells that from an entry, and a skipped revocation is worse.
