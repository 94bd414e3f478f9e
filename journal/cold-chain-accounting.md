# cold-chain accounts for every row and cell

Revision 2 listed what to reject, and ignored the rest of a file. Each added pattern left its neighbors open: a model that wrote none
of the code got wrong certificates for 14 of 14 further inputs.

## Decision

Revision 3 lists what is harmless. Each extra column has a role with its allowed cells (`extracolumns.go`). Each row without a
reading needs a label that explains it (`notes.go`). A word that the vocabulary lacks then costs a rejection, not a wrong answer.

Two places still rely on a list of dangerous subjects, because rejecting all free text would refuse most real exports: a remark
beside a reading within the limits, and a title or metadata row that has a known word, a plain number or the form of a name.

## Rates

`go test ./internal/kernel/templog -run Exports -v -logs 5000`. The generators are model-written, and know each file's readings.

| Logs | Revision 2 | Revision 3 |
|---|---|---|
| 5,000 ordinary, in five languages and four encodings | 143 wrong, 2,202 rejected | 0 wrong, 0 rejected |
| 8,000 with one of 16 kinds of defect | 5,245 wrong, 2,714 rejected | 0 wrong, 7,602 rejected |

The vocabulary was extended until the ordinary logs passed, so 0 is no estimate for unseen files. Its first version rejected 653 of them.
Of about 210 further ordinary files, written afterwards with one unusual row or column each, 22 that revision 2 read were rejected.
After another extension 3 are: the statuses `Out of range` and `CA`, and the remark `sun` beside an excursion.

Of 40 further files, written to get past the new rules, 19 did. After more changes 2 are still read, in their usual meaning:
two footer rows `High` as summaries, and `Probe (F)` as Fahrenheit.

## What failed

- Requiring a known key in every metadata row rejected 4% of the ordinary logs. A value with digits and no sign is now enough.
- A known label alone let `High,TIME,8.8` pass as a summary, row after row. A label may now have only one time.
- The first column cannot be judged by its name: some loggers write their own name, such as `Reefer 7`, above the row numbers.
