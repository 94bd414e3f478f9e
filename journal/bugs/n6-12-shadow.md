# N6-12: the edge of a light shadow made a plate unreadable

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 06d8b20 read plates with a shadow of 20%.

- **Cause.** A glyph's cells were compared with one background.
- **Fix.** They may span the lighting of the neighboring glyphs and of the line's ends, up to 45% of the contrast.
- **Test.** `TestIntactPlatesAreRead`, "shadow": 210 of 300 were rejected, and 1 of 1,500 is. `TestDefectivePlatesAreNeverMisread` covers deep shadows, and covers within a shadow. The limits were tuned on the same seeds.
- **Cost.** None measured.
- **A wrong reading.** The allowance for a shadow was added to the range of the backgrounds, which already includes it. A sliver of a covered character at the shadow's edge then passed as background, and 1 of 1,000 generated plates lost that character. The range now gets only the tolerance for noise; see `TestSliverAtTheEdgeOfAShadowIsNoticed`.
