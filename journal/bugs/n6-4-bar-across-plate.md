# N6-4: a bar across a plate ended the line

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. `ALQU6287059` behind a pole was certified as `ALQU62`.

- **Cause.** Any mark that reached past the line counted as the plate's edge.
- **Fix.** The scan goes on past such a mark. The line is unreadable if strokes show there, or if the mark could hide a character, the plate continues, and no frame explains it.
- **Test.** `TestDefectivePlatesAreNeverMisread`, "bar across the line" and "bar over the last character": 5 and 189 of 300 were wrong, and none is. The limits were tuned on the same seeds.
- **Cost.** Other text in the same row beyond the plate's edge can make the line unreadable.
