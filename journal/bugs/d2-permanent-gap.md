# D2: a lost state file blocked a shared directory for good

State: fixed

Found by a model that wrote none of the code. The state was corrupted while two processes waited. The second wrote back only its own request, and
every later job got "the seat expects sequence 2".

**Cause.** A process did not restore the requests that its own continue, and no number of gap answers started a renumbering.

**Fix.** It restores those predecessors whose inputs are still in the outbox. Otherwise five gap answers and a quorum's head renumber the request.

A gap does not make the former request void: a seat may still hold it and its predecessor. So the entry remembers that predecessor. If the head later
reaches it, the former request is sent again, and only a proof against it permits another ID. A void entry without an input is dropped, since it may
be a finished job in an old copy of the state.

**Tests.** `TestLostStateIsRestoredWithTheRequestsOfOtherProcesses`, `TestRequestBehindAGapIsRenumbered`,
`TestRequestBehindAGapRunsOnceIfTheGapClosesLate`.

**Cost.** 40 bytes for each entry of the state file.
