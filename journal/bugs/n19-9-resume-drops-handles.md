# N19-9: Resume returned only 1,024 of the jobs that Start took over

State: fixed

Found by a model that wrote none of the code. It returned 1,024 of 1,200 handles. All jobs ran.

**Cause.** `addResumed` dropped handles, to bound the memory of a program that never calls `Resume`.

**Fix.** It keeps all. The script gets 1,200 of 1,200.

**Test.** `TestResumeReturnsMoreJobsThanAnOutboxHolds`.

**Cost.** A program that never calls `Resume` keeps the handle and certificate, but not the input, of each job that it took over.
