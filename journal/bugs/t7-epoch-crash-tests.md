# T7: the crash tests of an epoch's end were not in CI

State: fixed

Found by a model that wrote none of the code. Three tests were parked as a patch. They are in `internal/e2e/epochcrash_test.go`, with the same delays and workload.

`TestAllSeatsCrashWhileAllKeysRotate` failed at once, on a real bug. A wiped seat whose keys came from an amendment exited if it started before its peers, since nothing could prove its keys.
`seat run` and `seat recover` print that error, and keep asking for 30 s. With a WAL on disk, a wrong key is still refused at once.

**Cost.** About 35 s of cluster tests, which run in parallel.
