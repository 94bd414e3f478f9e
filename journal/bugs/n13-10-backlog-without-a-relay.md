# N13-10: without a relay, a backlog failed although each input fit three times

State: fixed

Found by a model that wrote none of the code. With the own seat down, 3 to 5 of 23 jobs failed.

**Cause.** The first confirmed copy freed a job's room, so the next requests shared the link with its other copies. The replicas [pulled too slowly](n13-9-slow-upload-without-a-relay.md) to replace those.

**Fix.** No request is released while the copies of direct uploads may need over 2 s of the uplink, until three replicas hold them or their jobs end.

That left 1 failure among 24 inline inputs of 30 KB at 128 kbit/s. They crossed the link six times, because each added replica got a copy at once. It now gets none while three transfers run and none has ended, unless a worker is lost. They cross it 3.7 times, and the script fails 0 of 23 jobs.

**Tests.** `TestBacklogWithoutARelayWaitsForAllCopies`, `TestAddedReplicasGetNoCopyWhileThreeFillTheUplink`.

**Cost.** On a slow link without a relay, the next job can wait until the previous one ends.
