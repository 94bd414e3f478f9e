# C9: one lying seat made a client allocate 800 MiB

State: fixed

Found by a model that wrote none of the code. The response was 8 MiB of empty list elements.

**Cause.** Only the encoded size had a limit. An error's JSON details had the same effect.

**Fix.** The client counts the elements before it decodes them. Responses without a list may have 1 MiB, and errors and headers 16 KiB.

**Tests.** `TestLyingSeatCannotMakeAReadAllocateMuchMemory`.

**Cost.** One more pass over each response. In the original case the peak is 54 MiB.
