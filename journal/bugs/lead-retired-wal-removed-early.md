# Lead: a pause could delete a WAL that was in use

State: fixed

Suspected by a model that wrote none of the code. A test in fake time confirmed it.

**Cause.** One timer stopped the old engine after 2 s, and another deleted its WAL after 4 s. After a pause both fire together, and a slow disk delays the stop.

**Fix.** The removal waits until the engines of all earlier epochs have stopped.

**Test.** `TestRetiredWALOutlivesItsEngine`.

**Cost.** None.
