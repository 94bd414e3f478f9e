# TF3: a gateway ran a device's first key twice after a lost ack and a prune

State: fixed

Found by a model that wrote none of the code.

**How it showed.** The gateway's link failed just after a device's first request had left, and the seats certified and pruned it. The key was certified again as sequence 2.

**Cause.** The gateway sends a new device's first job with `Resubmit`, and takes "archived" for another writer's job. The SDK gave the same error for the call's own request, and [TB4](tb4-archived-request-renumbered.md)'s fix excluded `Resubmit`.

**Fix.** Without a directory, `Resubmit` adds `ErrInconclusive` if the head's digest is that of its request, or if the seats may have pruned since it sent the request. The gateway then fails the job as "may have run".

The same holds for the request of an earlier call that was denied, which the SDK keeps sending until the device is enrolled.

**What failed.** With TB4's 2 s, a gateway with a new store failed the first job of a used device in `TestGatewayRepeatsNoArchivedJobAndReportsTheGapInItsFeed`: its request reached the seats only after 6 s at the relays.
So for `Resubmit`, a denial within 12 s and 28 round trips of the first transmission still counts as another writer's job.

**Not covered.** A job still runs twice if, within that time, it loses its ack, another writer moves the head, and five seats prune both. With one writer, the digest decides at any time.
By reading, a gateway forgets such a denied request at a restart. It would run again if it was logged in the seconds before the gateway's next attempt, and pruned while the gateway was down. This was not reproduced.

**Test.** `TestResubmitTellsItsOwnArchivedRequestFromAnEarlierOne` and `TestResubmitRecognizesTheArchivedRequestOfADeniedCall`. They cover the SDK. The gateway's condition was checked only with the tester's script.

**Cost.** As for TB4, a first job that never ran can end as "may have run", if another writer used the device and an outage delayed the answer ([TL1](tl1-first-job-falsely-uncertain.md)).
