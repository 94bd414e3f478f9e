# KE12: no parameter got a remark of two lines read

State: fixed

Found by a model that wrote none of the code. A quoted remark whose second line was `Gate 4, bay 2` was rejected with any parameters.

- **Cause.** The CSV reader took any line with a delimiter and a digit for a row between stray quotation marks, before a parameter applied.
- **Fix.** The parser decides it, and requires a field that is a time. `ignore_lines` with that line waives the check. `ignore_columns` does not, since ditto marks in an ignored column would then hide rows.
- **Test.** `TestUnambiguousFormsAreRead`.
- **Cost.** Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
