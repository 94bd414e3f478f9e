# TF4: a large output could not be read on a slow link while the owner's seat was down

State: fixed

Found by a model that wrote none of the code.

**How it showed.** At 128 kbit/s, `job get` of an output of 65 KB ended with "cannot tell" after 30 s.

**Cause.** [TA3](ta3-large-output-unreadable-on-a-slow-link.md)'s fix preferred only the first seat. Its failure or timeout started six downloads at once.

**Fix.** The preference passes to a second and a third seat, of which one is honest and up. They share the 12 s by which arriving bytes can postpone the others. Any answer without an outcome still starts all calls.
This does not help the search, which needs the lists of five seats.

**Test.** `TestLargeOutputIsReadOnASlowLinkWithoutTheOwnersSeat`, with one and two seats down or paused.

**Cost.** If the first two seats are silent, a read takes one more timeout. That is determined once: a new one for each seat added 10 s at a round trip of 2 s. If the first fails, an answer that needs five seats takes one more call.
