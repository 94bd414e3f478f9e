# N54-1: One slow replica held the only copy until the deadline

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A device had run eight small jobs, and its seat was down. With two slow paths, 10 of 28 jobs of 3 MB failed, although three uploads took 15 s. This was a regression of N48-4's fix.
- **Cause.** Small transfers measure the round trip, so the client took a slow replica's rate for its uplink's. It also called a copy timely at two thirds of the rate that it needed.
- **Fix.** Only a client with an earlier transfer of 7 s or more withholds the second copy, and only if the first is timely at its measured rate. The finder's script failed 0 of 12, and N48-4's 0 of 6.
- **Test.** `TestSlowCopyGetsASecondCopyAfterOnlyShortTransfers`.
- **Cost.** N48-4 remains for a client's first long upload.
