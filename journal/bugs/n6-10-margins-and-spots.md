# N6-10: narrow margins, specks and bolts made plates unreadable

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 06d8b20 read all of them.

- **Cause.** Every mark beside the text counted as a character's remnant, and an edge had to differ from what lay above the text.
- **Fix.** A small mark is allowed if it is smaller, fainter or thicker than a stroke. A mark that fills the column is an edge. Judging faintness by half cells misread 8 of 1,000 plates with a sliver of a character, so single pixels decide.
- **Test.** `TestIntactPlatesAreRead`: of 300 each, "narrow margin" had 143 rejections, "specks" 259 and "bolt" 91. Each has under 2%. The limits were tuned on the same seeds.
- **Cost.** A black speck of a stroke's size beside the text stays unreadable, because it equals a remnant. Dust on a character can too.
- **Open.** A black speck of a stroke's size beside the line makes it unreadable. `TestPlateWithABlackSpeckIsRead`, an expected failure, shows that such a plate can have the same pixels as one whose last character is erased except for one cell. Reading it would allow a wrong text.
