# cold-chain accounts for every row and cell

Revision 2 listed what to reject, and ignored the rest of a file. Each added pattern left its neighbors open: a model that wrote none
of the code got wrong certificates for 14 of 14 further inputs.

## Decision

Revision 3 lists what is harmless. Each extra column has a role with its allowed cells (`extracolumns.go`). Each row without a
reading needs a label that explains it (`notes.go`). A word that the vocabulary lacks then costs a rejection, not a wrong answer.

Free text still relies on a list of subjects, because rejecting all of it would refuse most real exports: a remark or a title is harmless
if it is not about the probe, the logger, the clock or the readings. A title must also be a name, or have a word of a known language.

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

### Adjustments, notes, sensors and plausible fault codes

`go test ./internal/kernel/templog -run Shipments -v -logs 500 -first-seed N`. This generator was written before these rules, by the same model.
Every third form was held out: it was first run after the rules were written. "Before" is dd38bc4.

| Logs | Before | After |
|---|---|---|
| 4,500 defective, held-out forms, first run, N = 100000 | 3,586 wrong | 22 wrong |
| 3,000 valid, the same | 633 rejected | 82 rejected |
| 4,500 defective, all forms after those failures were fixed, N = 500000 | 3,527 wrong | 0 wrong |
| 3,000 valid, the same | 650 rejected | 0 rejected |

Three model-written lists of single rows and columns were each run once, and then used to change the rules. The first-run figures are the
estimate for unseen text. The third list has more usual rows than the others.

| List | Valid and rejected: before, first run, now | Suspect and read: before, first run, now |
|---|---|---|
| 1 | 7, 131 and 12 of 389 | 149, 76 and 23 of 170 |
| 2 | 0, 40 and 0 of 145 | 57, 4 and 0 of 64 |
| 3 | 0, 2 and 0 of 93 | 35, 0 and 0 of 38 |

## What failed

- Requiring a known key in every metadata row rejected 4% of the ordinary logs. A value with digits and no sign is now enough.
- A known label alone let `High,TIME,8.8` pass as a summary, row after row. A label may now have only one time.
- The first column cannot be judged by its name: some loggers write their own name, such as `Reefer 7`, above the row numbers.
- Requiring a known label for every integer, and only known words in a quantity's name, caused many of the first list's rejections. Only
  numbers of an offset's or factor's size, and the words after the quantity, now count.
