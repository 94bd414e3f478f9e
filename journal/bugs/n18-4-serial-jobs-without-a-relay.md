# N18-4: without a relay, a fast link with a long round trip ran one job at a time

State: fixed

Found by a model that wrote none of the code. 40 inputs of 20 KB at 20 Mbit/s and a round trip of 1 s took 120 s instead of 27 s.

**Cause.** [N13-10's fix](n13-10-backlog-without-a-relay.md) took the round trips of an upload for time on the uplink, so the window never opened.

**Fix.** The bytes that the measured rate moves in five round trips do not count, [once for all copies](n23-4-backlog-at-a-long-round-trip.md). Before that correction, the batch took 28.4 s, beside 25.3 s for e87190b. At 0.6 s it takes 18.6 s beside 18.0 s, and 20 inputs of 200 KB at 1 s take 38.8 s beside 35.1 s (one run each).

**Test.** `TestJobsWithoutARelayOverlapAtALongRoundTrip`.

**Cost.** On a slow link, less room is reserved for copies as the round trip grows.
