# N19-9: Resume returns only 1,024 of the jobs that Start took over

State: open

Found by a model that wrote none of the code. It returned 1,024 of 1,200 handles. All jobs ran.

**Cause.** `addResumed` bounds the memory of a program that never calls `Resume`. No fix was tried, and there is no test.
