# Retired worker keys: honest workers kept two connections to each

State: fixed

Found by a model that wrote none of the code. While a rival replaced a worker's key 40 times, each honest worker went from 17 to 101 descriptors.

**Cause.** A dialed connection closed only when idle, which the peer controls.

**Fix.** A worker keeps dialed connections to the two most recently used keys of each worker. A key that another worker also has stays, or a rival could enroll an honest worker's key and then retire it.

**Test.** `TestConnectionsToReplacedKeysAreClosed` in `internal/upload`.

**Cost.** One map lookup for each transfer between workers.
