# N29-4: after the round trip grew, a gateway found its heads one at a time

State: fixed

Found by a model that wrote none of the code. When the round trip grew from 50 ms to 0.7 s, 100 devices took 73 s on an idle link, against 10 s before [N23-5's fix](n23-5-restarted-gateway-stalls.md).

**Cause.** The window compared each poll with the fastest of the client's life, so every later one was late. A constant round trip of 2 s was slow too, by reasoning because one more round trip of TCP's slow start exceeded the tolerance of 0.5 s.

**Fix.** A poll that had the only slot replaces the minimum, and the tolerance includes a round trip.

| Round trip | Before | After |
|---|---|---|
| Grows to 0.7 s | 73 s | 15 s |
| Grows to 2 s | 206 s | 25 s |
| Always 2 s | 68 and 74 s | 33 s |

Each new figure is one run. N23-5's three slow links took 125, 170 and 142 s, against 126, 185 and 162 s.

**Test.** `TestHeadPollsStayConcurrentAfterTheRoundTripGrows`. Only the script covers the constant round trip.

**Cost.** None was measured. Without any window, the three cases took 10, 27 and 23 s.
