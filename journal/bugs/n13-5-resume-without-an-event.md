# N13-5: Resume's observer got no event for a job that had ended

State: fixed

Found by a model that wrote none of the code.

**Cause.** `Resume` set the observer only for open jobs.

**Fix.** It sends the last event of the others.

**Test.** `TestRequestRunsOnceTheDeviceIsEnrolled`.
