# R5: an amendment of worker networks penalized an honest owner (also L13)

State: fixed

Found twice, by models that wrote none of the code. A worker connected while an amendment removed its network. Its owner was throttled for a minute, and its seat restricted as a flooder.

**Cause.** The mempool carried the worker's status into the new epoch, where an address outside the networks is junk. The reverse was possible too, since the dispatcher checks
an address against the newest known manifest, which may be later than the running epoch's.

**Fix.** The mempool checks each status against the manifest of the epoch that it proposes in, when it is queued and at each new epoch. The dispatcher repeats a status that the log lacks.

**Test.** `TestStatusOutsideTheEpochsNetworksIsNeverProposed`.

**Cost.** None.
