# TL3: a timeline blamed a working relay for a rival's late replica

State: fixed

Found by a model that wrote none of the code.

**How it showed.** A relay lost only the link to its seat, and kept relaying. Every overdue extension named that relay alone.

**Cause.** [PG3](pg3-healthy-worker-called-overdue.md)'s fix took a relay that is down in the log for a stopped one.

**Fix.** That inference is removed. The timeline still lists the workers that were down.

**Test.** `TestRelayThatIsDownInTheLogDoesNotHideALateReplica` replaces `TestStoppedRelayIsTheCauseOfOverdueRuns`, which asserted the inference.

**Cost.** The replicas of a relay that has stopped are named as late again, which is part of PG3.
