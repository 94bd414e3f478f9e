# cold-chain reads a closed grammar

Revision 3 had 4,996 lines of word lists and statistics, and still certified wrong results (K11, W5, N6-3, N10-8, N26-2, N26-3, N34-1, N39-1).
Each open case was a pair of files with one structure and opposite meanings, so no further rule could decide it. [The gate](cold-chain-gate.md) has the attempts.

## Decision

Such a file is rejected, and a signed parameter says which meaning holds. The output lists what was ignored.

- One lexer gives each word a set of kinds. Column names, cells and notes are productions over those kinds (`templog`, 1,496 lines).
  Beside it are the CSV reader on `encoding/csv` (142 lines), the layouts for package `time` (244), and the checks of fault codes and clock steps (290).
- The readings no longer decide what a column means. A column varies in known ways, is constant, or counts the rows.
- Parameters form three levels: `temperature_column` as before, all four of columns, unit and zone for any table, and `ignore_lines` or `ignore_columns` for an adjustment or a second sensor.
- Fault codes remain a rule about shapes, since the alternative is a mandatory `missing_values`. That parameter switches the rule off.

## Rejections of valid logs

All corpora are model-written and model-labelled, by the author of the grammar. Each was run once before any change that it caused. No run gave a wrong result.

| Corpus | Revision 3 | First run | Final |
|---|---|---|---|
| 78 exports, written before the grammar | 11 | 9 | 3 |
| 40, written after its second version | 14 | 21 | 10 |
| 30, written after its third | 8 | 6 | 6 |
| 400 generated ordinary exports of the earlier tests | 0 | not run | 0 |
| 2,400 generated shipments of the earlier tests | 0 | not run | 273 |
| All 4,432 inputs that revision 3 read in its own tests | 0 | 1,459 | 1,107 |

Revision 3 was tuned on the last three rows, and most inputs of the last were written to resemble defects. Of the 273, 193 are whole degrees before an integer, and 75 are
columns such as a `Door` of 0 and 1. Both have the bytes of a wrong result. Of 101 copies of two logs as spreadsheets and editors save them, 78 give the clean result instead of 76.

Of the 4,943 inputs that revision 3 rejected, 27 are read. Of those, 11 are read correctly. The others have a warning that reads as a title or a location, which is now listed in `ignored_lines`:
`Kaikki ajat Suomen aikaa` (all times are Finnish), `Probe,On dock`, `Logger,kept in cab 2 days`, `Calibration,DUE`, the footer `Out of range,15.5`, and `CERT-2` under `Calibration`.

## What failed

- **Titles needed a known noun, and unknown labels ruled out the default zone.** That version rejected 21 of the 40. A title is free text, so a closed list cannot hold it.
  Above and below the rows, text without a number or a word about the measurement is now ignored, which gave 11.
- **A regular expression for each form** took 1,934 lines, because names, cells and notes each found units and numbers again.
- **An AM/PM column had to be named as a time.** Under `Kello` it was ignored as a constant, and the times were 12 hours off. A comparison with revision 3 on all recorded inputs found that.
- **Every negative whole number after a step was a fault code.** That rejected a log that ends at -10, so the rule needs a reading on both sides.

## Speed

CPU seconds of a process that runs one job of 16 MiB at its least cost, three alternating runs on two cores of an overloaded AMD EPYC machine. The charges are unchanged.

| Log | Cost | Revision 3 | Revision 4 |
|---|---|---|---|
| Two columns, RFC 3339 | 334 ms | 0.76, 0.81, 0.74 | 0.67, 0.72, 0.64 |
| Seven columns, decimal commas | 277 ms | 1.00, 0.91, 0.87 | 1.01, 0.92, 0.97 |
| US dates, Fahrenheit | 270 ms | 0.85, 0.83, 1.02 | 0.80, 0.65, 0.88 |
| Unix time | 341 ms | 0.61, 0.69, 0.86 | 0.80, 0.97, 0.88 |

The first log took about 1.0 s before it used the RFC 3339 parser of package `time` and skipped the search for decimal commas after a decimal point.

`go test ./internal/kernel/coldchain -run '^$' -bench ReadLog` times the first two without scoring. The longest preambles take 0.2 to 0.3 s instead of 0.4.
