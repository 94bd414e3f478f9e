# V8: the pages showed different references as equal

State: fixed

Found by a model that wrote none of the code. U+202E looked like its six-character escape, and a reference could imitate the rest of a heading. Two outputs in evidence also looked equal if they differed by a byte order mark or by invalid UTF-8.

**Cause.** A text's own backslashes were not escaped, and outputs were decoded with replacement.

**Fix.** The status page quotes references and parameters. The verifier doubles a backslash that could start an escape, keeps the mark, and shows invalid UTF-8 as bytes.

**Test.** "a summary shows different references and outputs differently" in `js/test/proof.test.js`, and "shows a timeline only for a valid token" in `js/test/statuspage.test.js`.

**Cost.** None.
