# cold-chain ignores a part only if the table accounts for it

Revision 4 let a keyword in a label decide that a line was harmless, and let any statement or parameter silence a doubt. Each of KE1, KE6, KE7, KE9 and RG1 to RG5 follows from such a guess.

## Decision

Revision 5 adds no word to the lists. It divides three of them further, and compares what it ignores with what it read:

- A number beside a time or below the header must follow from the readings or the limits.
- A unit or zone that is mentioned must agree with the one in use, and a doubt between the rows needs `ignore_lines`.
- A second time of day must agree with the first.

## Counts

All logs are generated or model-labelled, by the author of the fixes. The first row has only logs that were written to mislead, a quarter to a half of them each with no parameter,
with `temperature_column`, and, where the file is explicit, with a gateway's `unit=c&time_zone=UTC` or all four parameters.

| Logs | Revision 4: wrong, rejected | Revision 5: wrong, rejected |
|---|---|---|
| 4,200 misleading logs with a known truth | 3,022, 1,047 | 0, 3,764 |
| 84,000 of the same kinds | not run | 0, 75,210 |
| 400 ordinary exports | 0, 0 | 0, 0 |
| 2,400 ordinary shipments | 0, 273 | 0, 273 |
| 148 invented exports | 0, 19 | 0, 19 |
| 1,200 valid logs that resemble defects | 0, 731 | 0, 850 |

```sh
go test ./internal/kernel/coldchain -run 'KnownTruth|Ordinary|Corpus|Resemble' -v   # -logs 8000 for the second row
```

The 119 further rejections in the last row are dated summaries whose value no row has at that time. The generators of the ordinary logs had footers with a constant mean,
which could lie outside the readings; the first round gave them a value of the table. Each of 165 copies of three logs, as spreadsheets and editors save them, has the result of revision 4.

## A second round

A model that wrote none of the code then made 522 files without seeing it, one for each variation, and found TD1 to TD8. The author of the second round of fixes
saw those files, so the last column is not blind. It was measured by calling the kernel directly, which reproduced the tester's certified counts for the column before it.

| Files, without parameters | Revision 4: right, rejected, wrong | First round | Second round |
|---|---|---|---|
| 208 ordinary | 172, 36, 0 | 161, 47, 0 | 163, 45, 0 |
| 314 tricky | 52, 195, 67 | 48, 218, 48 | 51, 261, 2 |

The tester's driver then sets the first parameter that each rejection names, even if the message's condition is false. That reads 44 of the 45 ordinary files rightly;
no parameter reads times such as `06.00`. Of the 261 tricky ones, it reads 146 rightly and 83 wrongly, mostly by ignoring a part that matters, and 32 stay rejected.

Of the 84,000 misleading logs above, none is wrong and 75,609 are rejected. 22 of the 148 invented exports need a parameter, and still 850 of the 1,200 logs that resemble defects.
The generators' footers now have a computed mean. Reading 16 MiB took 381 and 394 ms against 385 and 389 ms before, and 557 and 479 ms against 530 and 594 ms with seven columns.

[TD9](bugs/td9-face-value.md) lists what is still read at face value. So are a number in the form of a name (`Probe 12`), and `F` as the name of a unit or a probe in `Unit,F` or `Temp F`.

## A third round

Another such model found TK1 to TK5. All 1,860 files of both testers were read before and after those fixes: as submitted, with `temperature_column`, and with all four parameters.
No accepted file changes a value, and no rejected file becomes accepted. Of the 820 ordinary files as submitted, 9 are now rejected. All are daily logs at midnight with
the four parameters and a column such as `Run time` ([TK1](bugs/tk1-ignored-time-of-day.md)).
On a busy machine, reading 16 MiB took 216 and 254 ms against 320 and 238 ms before, and 435 and 431 ms against 404 and 415 ms with seven columns.

## Speed

Milliseconds to read 16 MiB, three alternating runs of `-bench ReadLog` on four cores of an overloaded AMD EPYC machine. The charges are unchanged.

| Log | Revision 4 | Revision 5 |
|---|---|---|
| Two columns, RFC 3339 | 278, 296, 368 | 263, 297, 320 |
| Seven columns, decimal commas | 512, 515, 534 | 415, 476, 480 |

The first log took about 400 ms while each record carried its multiline cells and each timestamp was copied through three calls.
