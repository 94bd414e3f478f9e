# N29-6: a link outage made a search give up early

State: fixed

Found by a model that wrote none of the code. After an outage of 25 or 40 s, `job find --timeout 100s` returned a flagged partial list after 36 to 63 s, in 9 of 10 cases.

**Cause.** A retry during the outage received nothing, so its failure replaced the reply that had marked the seat's download as interrupted. The search then expected no further list.

**Fix.** A seat whose download broke counts as interrupted until it answers. In the script 12 of 12 searches now finish, 6 of them beside two paused seats.

A seat that had sent under 4 KiB before the outage still looks like a silent one.

**Test.** `TestSearchOutlastsALinkOutage`.

**Cost.** Without five complete lists, a search lasts until its context ends if a seat stops for good during its download. It then returns the partial list.
