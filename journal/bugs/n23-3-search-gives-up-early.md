# N23-3: a search gave up long before its timeout

State: fixed

Found by a model that wrote none of the code. 20 jobs at 128 kbit/s ended as incomplete in 5 of 5 runs, as did 5 of 12 concurrent searches on loopback.

**Cause.** The 5 s before a partial result began once every seat had a reply. The client's own timeout counted as one, as did the refusal of a seat that was running another search.

**Fix.** That period starts again while a seat refuses, sends bytes, or failed during a download. The script then fails 0 of 3 and 0 of 12. A first version counted only the failed seat's own download, and still gave up in 1 of 4 runs. Counting the others' without a bound never ended beside lagging seats, so it covers a seat's first three failures.

**Tests.** `TestSearchFinishesOnASlowLink`, `TestConcurrentSearchesOutlastTheSeatsRefusals`.

**Cost.** Without five complete lists, a search lasts until its context ends if a seat keeps refusing, and up to 130 s if one is silent beside long lists. It then returns the partial list.
