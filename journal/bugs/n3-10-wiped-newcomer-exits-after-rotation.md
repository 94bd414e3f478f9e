# N3-10: a wiped newcomer with rotated keys exited

State: fixed

Found by a model that wrote none of the code. It asked for a destroyed key after 20 of 24 disk losses.

**Cause.** It took the newest epoch that it knew for the newest, while further proofs were still arriving.

**Fix.** A seat that lacks a key asks its peers first, and stops only if no later epoch has appeared by the end of its handover.

**Test.** `TestSeatAsksForLaterEpochsBeforeItStopsForARetiredKey`.

**Cost.** A replaced seat exits one poll later.
