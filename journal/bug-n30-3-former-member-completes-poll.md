# N30-3: a former member's address completes the lease's poll

State: open

Found by a model that wrote none of the code.

- **Symptom.** Two seats miss an amendment that replaces one owner and rotates two others. One of them, 200 ms from the honest seats, stores forged results, and then stops.
- **Cause.** Its own seat, the other lagging one, two liars and the former member are five answers. The seat cannot know that one of them has left, and waits only 300 ms more.
- **Fix.** None is kept. Waiting for all seats was built, and passes this bug's test. But each start and each pause of 2 s then costs 1.5 s beside a paused seat. By reading, it costs 8 s beside one liar that trickles its answer, which [breaks the 30 s bound](bug-n30-2-lease-stalls-the-log.md) without any retired key. A wait of up to 3 s, only after a start or a long outage, is untried; it would cover round trips of 1 s.
- **Test.** `TestUpdateWaitsForDistantSeatsBesideAFormerMember` is expected to fail.
- **Cost.** None.
