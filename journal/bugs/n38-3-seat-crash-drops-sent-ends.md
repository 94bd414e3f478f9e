# N38-3: A seat's crash forgot the pending ends that a worker had not pulled yet

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A returning worker got the [pending ends](n27-1-pending-ends.md) of 30 jobs. Its seat was killed, and the worker then stopped before it had pulled. All 30 inputs were lost.
- **Cause.** An end left the file `pending-ends` as soon as it was sent.
- **Fix.** An end that has waited for a worker stays in the file until it expires. Ends that a relay takes at once still cause no write, which leaves a case of [K10](k10-input-bypasses-relay.md).
- **Test.** `TestInputIsKeptAlthoughTheReturningWorkerAndItsSeatCrashDuringThePull`. `TestInputIsKeptAlthoughAllSeatsRestartBeforeAWorkerReturns` now expects the file to be gone at the expiry, not after the pull, and `TestDamagedPendingEndFileIsDiscarded` before its job.
- **Cost.** A seat that crashes before that expiry repeats those ends, as a stopped one does. Another worker may then keep a second copy.
