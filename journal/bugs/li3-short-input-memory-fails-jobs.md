# LI3: short input memory fails accepted long jobs

State: open

Found by a model that wrote none of the code. 20 jobs/s of 10 s and 5 MB ran on workers with `input_memory_mib = 64`, and with idle cores and slots. 9 to 17% of the accepted jobs failed, in 3 of 3 runs. With the default of 1,024 MiB none did.

**Cause.** `Replica.HandleOffer` tests slots, credit and the link, but not memory. The log hears of a replica's lack of room after 4 s or never, and its replacements ignore memory too. A run that starts after 15 s cannot finish.

**Fix.** None has been attempted yet.

**Test.** `TestShortInputMemoryFailsNoJob` runs that load in the simulator. It is expected to fail.
