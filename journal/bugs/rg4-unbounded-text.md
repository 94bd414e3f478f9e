# RG4: six logs of 60 KB blocked the workers for minutes

State: fixed

Found by a model that wrote none of the code. A footer of `(a(a(a...` took 213 CPU s at a cost of 50 ms, and could not be canceled.

- **Cause.** One lexeme scanned to the end of the text from each parenthesis. The limit was on bytes, not on work, and nothing yielded inside a note.
- **Fix.** The lexer matches each token within 80 bytes, so no lexeme can make it quadratic, and a note has at most 200 tokens. `work.Budget` counts the work of the lexer, and that on names, notes and cells. It yields after each millisecond, and rejects the file beyond 200 ms plus its charge. Decoding the text and skipping empty records now yield too. So does the scan of a PNG's empty DEFLATE blocks, whose work was already bounded.
- **What failed.** The search for the delimiter lexed the rows of a semicolon file as names, which would have used the budget. It now tries only delimiters that give a timestamp. Counting the bytes that package `regexp` reads would have made outputs depend on the toolchain, so the charge follows from the text alone.
- **Test.** `TestWorkOnTextIsLinear`, `FuzzText`, `TestLongTextIsCanceledAtItsNextYield`, `TestTextIsLimitedAndChangesNoScore` (changed for [TD8](td8-text-changes-score.md)) and `TestEmptyBlocksCanBeCanceled`, which count work and yields. The last three fail on revision 4, which has no counter for the others.
- **Cost.** That log is rejected after 0.04 CPU s. On 22 images of dense patterns or of the largest sizes, the image kernels took at most 1.2 times their cost, and at most 63 ms between two yields. The reconstruction of a progressive JPEG in the standard library still cannot be canceled: it took 123 ms for 12 million pixels, and is linear and charged. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
