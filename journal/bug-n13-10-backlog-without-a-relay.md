# N13-10: without a relay, a backlog failed although each input fit three times

State: partly fixed

Found by a model that wrote none of the code. With the own seat down, 3 to 5 of 23 jobs failed.

**Cause.** The first confirmed copy freed a job's room, so the next requests shared the link with its other copies. The replicas [pulled too slowly](bug-n13-9-slow-upload-without-a-relay.md) to replace those.

**Fix.** No request is released while the copies of direct uploads may need over 2 s of the uplink, until three replicas hold them or their jobs end.

**Open.** No input above 32 KiB failed in three runs of the script. But 1 of their 24 inline inputs of 30 KB at 128 kbit/s did, with an earlier form of the fix, and those still cross the link six times. The test's link does not show that, so it has no expected failure.

**Test.** `TestBacklogWithoutARelayWaitsForAllCopies`.

**Cost.** On a slow link without a relay, the next job can wait until the previous one ends.
