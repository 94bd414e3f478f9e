# N10-3: a plate with a wide separator gave a partial number

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. `SPHU254734 - 5` was certified as `SPHU254734`, by 06d8b20 too.

- **Cause.** A line ended at a gap of two glyph heights, and nothing looked farther.
- **Fix.** Glyphs of one size join across four heights. A recognized glyph farther along the line makes it unreadable. The search for faded glyphs covers four heights, and so does the search for remnants after a hyphen.
- **Test.** `TestIntactPlatesAreRead`, "wide separator"; `TestDefectivePlatesAreNeverMisread`, "distant part of the line" and "covered part after a hyphen".
- **Cost.** Two texts of one size in the same row are joined or unreadable.
