# L17: two owners failed large jobs on workers with little input memory

State: fixed

Found by a model that wrote none of the code. With `input_memory_mib = 256`, offers that were never sent filled the shared memory, and an honest owner's reserve of 15 MiB could not hold a 16 MiB input.

**Cause.** Shared memory went to the first comer, and nothing took it back.

**Fix.** A charge that only the job's owner can cause preempts: first the transfers that a rival could have caused, then the newest tasks of an owner that holds more. Those are declined, so the log moves them. The division also follows an amendment that raises `max_input_bytes`.

Requiring 17 inputs' worth of memory was rejected, since it stops workers with a documented setting. Reserves of one whole input each were rejected, since a worker with 128 MiB would then hold only 16 MiB for its busiest owner.

**Tests.** `TestStalledOffersOfTwoOwnersLeaveRoomForTheLargestInput`, from 16 to 256 MiB, and `TestOwnerWithTheMostMemoryLosesItsNewestRuns`.

**Cost.** Two rivals with one input each look like honest owners, so three inputs must fit. A limit below four of the largest inputs (64 MiB) can therefore be exceeded, up to that size. On a full worker, the owner that holds the most loses runs.
