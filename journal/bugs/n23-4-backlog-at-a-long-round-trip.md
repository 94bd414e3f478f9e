# N23-4: without a relay, a backlog failed at a long round trip

State: fixed

Found by a model that wrote none of the code. At 256 kbit/s and a round trip of 1 s, 5 of 24 jobs of 100 KB failed.

**Cause.** [N18-4's fix](n18-4-serial-jobs-without-a-relay.md) subtracted five round trips from each of the three copies, so it admitted 15 round trips of the uplink.

**Fix.** They are subtracted once, and count for at most 5 s. Of 120 simulated links and sizes (0.128 to 4 Mbit/s, round trips of 0.3 to 2 s), 34 failed a job before, 3 without the limit of 5 s, and none with it.

**Test.** `TestBacklogWithoutARelayMeetsItsDeadlinesAtALongRoundTrip`.

**Cost.** Without a relay, 40 simulated inputs of 20 KB at 20 Mbit/s and 1 s take 18.6 s instead of 14.5 s.
