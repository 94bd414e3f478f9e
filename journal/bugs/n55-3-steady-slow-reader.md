# N55-3: a download that is read steadily below 3 KiB/s can be cut off

State: open

Found by a model that wrote none of the code. A client read a `FindJobs` list of 1.1 MB at 1.2 to 2 KiB/s, and 5 of 6 downloads ended after 67 to 112 s. At 3 to 8 KiB/s all finished.

**Cause, inferred.** The client's kernel reopens its TCP window only after 100 KiB or more are read, so one write blocks for over 60 s.

**Attempts.** None was built. A seat cannot tell such a client from a stopped one, so a longer timeout would let stopped clients hold their download slots as much longer.

**Test.** `TestSteadyDownloadSurvivesALargeTCPWindow` in `internal/seat/deviceapi` models that window, and is expected to fail.
