# N19-8: the status page says ready without workers

State: fixed

Found by a model that wrote none of the code. With workers of two owners up, every job was refused and `/readyz` was 503, but the page showed a green `ready` and no banner.

**Cause.** The page followed only the seat's phase.

**Fix.** While fewer than three owners have a worker up, a ready seat's page has a banner, and its badge says `too few workers`.

**Test.** "warns when fewer than three owners have a worker" in `js/test/statuspage.test.js`.

**Cost.** None.
