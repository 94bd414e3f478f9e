# N40-3: a poll stopped redialing before a quorum had answered

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** One seat is down, and one completes the TLS handshake but sends no `Hello`. Two others restart 0.5 s apart. Five connected seats stall for 10.9 s, and an outcome takes 33.9 s.
- **Cause.** The first restarted seat's dial of the second is refused. Three peers' answers ended the redials, so the poll had no fifth answer, and waited 8 s for the liar. The second seat's messages then needed another poll.
- **Fix.** A seat redials such a peer until a quorum has answered. Redials of a peer whose first exchange took 1.5 s or more end as before, since they would prolong the poll. No timeout changed. The stall is now 3.4 s, and the outcome takes 26.4 s (26.5 s after an outage of 6 s).
- **Open.** Redials also end with the last first exchange. A liar that refuses its first connection and stalls the second still holds the poll for 8 s, if a first exchange lasts more than 250 ms. This shows in a unit test, and was not run on real processes. Redialing while any dial is pending was only reasoned: unreachable peers would then prolong each other's redials, as in [N30-2](n30-2-lease-stalls-the-log.md). Repeated restarts are [N40-1](n40-1-restarts-beside-dropping-seats.md).
- **Tests.** `TestUpdateRedialsARestartingSeatUntilAQuorumHasAnswered` fails without the fix. `TestInformedUpdateDoesNotRedialAPausedSeat` covers the exception. `TestUpdateRedialsARestartingSeatWhileALiarStallsARedial` is expected to fail.
- **Cost.** A poll with four answers dials each refusing peer every 250 ms while it waits for another, and can end 250 ms and one dial later. N30-2's outcomes took 24.6 s, and 29.2 s with the firewall (29.1 s before).
