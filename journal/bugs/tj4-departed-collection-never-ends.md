# TJ4: a departed device's collection of an unused ID never ended

State: fixed

A lead of a model that wrote none of the code.

**How it showed.** After its owner's replacement, a device could wait for a job that it had never submitted. The subscription outlasted the key's 10 minutes, and counted toward the newcomer's limit.

**Cause.** A subscription checks its key again only on an event, and that ID has none.

**Fix.** A departed key collects only IDs up to its device's head. The replacement ends the other subscriptions.

**Test.** `TestDeviceOfAReplacedOwnerCollectsOnlyItsOwnJobs`, which hung without the fix.

**Cost.** One lookup for each collection of a device's own job.
