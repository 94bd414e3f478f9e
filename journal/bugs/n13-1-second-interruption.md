# N13-1: after a second interruption, an upload restarted at a replica and its job failed

State: fixed

Found by a model that wrote none of the code. Two resets at 78% of a 17 s upload failed 7 of 7 jobs. An outage or a paused relay of 4 s did the same.

**Cause.** The relay got one offer in each round of re-offers, like a replica that has nothing, and a round waits 7 s for each replica.

**Fix.** The client remembers the relay's prefix. It resumes there at once after a reset, and otherwise dials again every 250 ms while no replica has more.
Interruptions count against the relay's 12 resumptions, and no longer against its two transfers. The tester's script now certifies 3 of 3 jobs, in 18.6 s.

**Same mistake elsewhere.** Without a relay and a measured rate, parallel copies shared a link that carries only one in time. They are now compared each
second, and if all would be late, only the best continues.

**Tests.** `TestUploadResumesAfterRepeatedInterruptions`, `TestCopiesThatWouldAllBeLateYieldToOne`.

**Cost.** After a relay's crash, the uploads to the replicas start one refused dial later.
