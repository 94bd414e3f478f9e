# N4-3: the fix of N3-3 refused a CSV file with a multi-line address

State: fixed

Found by a model that wrote none of the code. The cell's second line began with a valid name.

**Cause.** Any such line counted as an entry.

**Fix.** It counts only with a key or a ditto mark. A title with a valid name in the name column, such as a date, stays an error in a list without keys: nothing tells it from an entry.

**Test.** `TestParseEnrollmentCSV` in `internal/cli`.

**Cost.** None.
