# RE3: one worker key took rivals' slots far beyond its credit

State: fixed

Found by a model that wrote none of the code. A relay offered runs of a user's kernel and logged none. Each honest worker gave it up to 57 s of slot time in 30 s, against a credit of 2 s.

**Cause.** An offer's price omitted the kernel's input cost. A release also repaid the unused cost at once, although a user's kernel runs on for up to twice its start time, to keep its process.
By the same mistake, a run that exceeded its declared cost paid only that cost.

**Fix.** The price includes the input cost ([RE8](re8-input-cost.md)). It stays reserved until the kernel has returned, and is then replaced by the time that the kernel ran, without its suspensions.
A burst of offers with costs that are too low is accepted before any has run. So once an excess takes the debt to twice the limit, the runs that have not started are held until the log names them.
The simulator then showed that a relay could prove a run and release it, so that a lagging seat started it again for nothing. Such a release now charges the first run.

**Tests.** `TestUnloggedRunsStayWithinTheCredit`, which gave 10 to 50 runs without the fix and gives 2 to 5, `TestRunThatLosesItsCreditStartsOnItsProof` and `TestRunThatIsReleasedAfterItsProofIsCharged`.
The simulator's `TestKernelSeeds` catches each of the three mistakes as a planted bug.

**Cost.** An owner whose runs exceed their costs, or that meets a slow worker, spends its credit sooner, and its runs then wait for the log. The log's word repays the excess too.
