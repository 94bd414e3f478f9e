# HI2: devices stayed at relays that were cut off

State: fixed

Found by a model that wrote none of the code.

**How it showed.** An owner's workers were cut off from the other workers, or from all seats but their own. Its devices reached every seat, and were refused for as long as the partition lasted.

**Cause.** A relay answered silent peers as it answers full queues, and no series of refusals leads to the seats.

**Fix.** A relay says that it is unavailable, and does not refuse, if a binding fails after 2 s without a reply of any kind from three owners, however late, although the log has that many. It does the same if [its directory is stale](op6-revoked-worker-keeps-getting-inputs.md). After 5 s a job tries the workers again.
A device turns to the seats once three listed relays in a row have said so without an ack in between, and the seats have answered. Full queues and a stalled log still only refuse, since the seats would be no faster and would run the deadline during the upload.

**What failed.** At first a relay said so only to the request after two failed bindings. One took over 2 s, so a lone device had moved on by then, and went from relay to relay. The simulator showed that in 9 of 200 seeds.
The job whose binding fails now gets the notice itself. Trials of the relays that began a second apart then delayed a backlog for over 20 s in 1 of 200 seeds, so the first now waits 10 s.

**Test.** `TestFleetChangeSeeds`, `TestOnlyARelayWithoutRepliesIsCutOff`, `TestDeviceTurnsToTheSeatsFromRelaysThatAreCutOff`, `TestRelayWithAStaleDirectoryIsUnavailable`.

**Cost.** None without a partition. During one, the device has the fallback's limits, so [an upload must fit the deadline](tj3-outage-sends-slow-uploads-to-seats.md). Each trial of the relays, at most a minute apart, delays a job by a few seconds.
