# V5: the status page showed a rejection as a green "certified"

State: fixed

Found by a model that wrote none of the code. A CSV file was submitted to `plate-read`.

**Cause.** The page showed the status without reading the output.

**Fix.** The timeline and the recent jobs say `rejected`, by the rule that `verify` uses.

**Test.** `TestRejectedJobIsListedAsRejected` in `internal/seat/statuspage`, and "shows a rejection as such" in `js/test/statuspage.test.js`.

**Cost.** Two substring searches for each outcome.
