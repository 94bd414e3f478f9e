# TD1: a long header made notes cost 200 times their charge

State: fixed

Found by a model that wrote none of the code. Twenty logs with a name of 60 KB and 200,000 footer lines took 160 CPU s and delayed other owners by 22 s.

- **Cause.** The test for a repeated header converted the header's cell to lowercase for each note, outside the budget.
- **Fix.** It compares the lengths first, so the work is bounded by the bytes of the note.
- **Test.** `TestNotesDoNotCopyTheHeader`, which counts allocations, seen to fail without the fix.
- **Cost.** The same jobs take 7 CPU s on all replicas together, and the other owner's take 0.4 s. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
