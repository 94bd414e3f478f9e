# PG5 to PG10: the two pages named a wrong cause

State: fixed

Found by a model that wrote none of the code.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| PG5 | Another consortium's manifest made a good certificate "altered". A truncated trusted ID blamed the manifest. | One sentence for each field | A sentence for each of those causes |
| PG6 | One photo of three "matches". | [US7](us7-verifier-omits-input-name.md) | Fixed there |
| PG7 | "Too many files" named none. A directory "has changed". Another JSON file silently replaced the photo. | Any unknown content is an input. | The page names the colliding files, the directory, and the input that was replaced. A JSON file can be an input, so it still replaces one. |
| PG8 | Show in a row of evidence left the previous job ID in the field. | Nothing set it. | The field gets that job's ID. |
| PG9 | After a restart, an empty list blamed a valid token. | The wording | It says that the seat has seen no such job since it started. |
| PG10 | A seat "stutters" for 5 minutes. A token with curly quotes gave the browser's error. | The delays' age was ignored, and the token was not checked. | "has stuttered" after 15 s; "The token is malformed". |

**Tests.** In `js/test/page.test.js`: `the page names another consortium's manifest and a truncated ID as the cause`, `the page names the cause of an ambiguous or unreadable drop`.
In `js/test/statuspage.test.js`: `names the cause of an empty list and of a malformed token`, `puts the job of an evidence record into the field`, `flags a seat that stutters, and remembers it`.

**Cost.** None.
