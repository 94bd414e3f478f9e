# TI2: A replaced key reordered the device's waiting jobs

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 30 jobs that waited when a key was replaced entered the log in a random order.
- **Cause.** Each denied job returned to the end of the queue on its own goroutine. GW6's new client has none of the old requests, which had kept the order.
- **Fix.** After a denial, a device dispatches nothing until the SDK has answered all its unacked jobs. The denied ones return to the start of the queue, in order.
- **Test.** `TestReplacedKeyKeepsTheOrderOfWaitingJobs`.
- **Cost.** None without a denial.
