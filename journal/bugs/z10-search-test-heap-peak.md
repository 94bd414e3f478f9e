# Z10: A test of the search's memory measured other tests' heap

State: fixed

Found by a model that repeated the package's tests.

- **Symptom.** With `-count 2`, `TestSearchesStayWithinTheLookupLimit` found a peak heap of 1,075 MiB against its limit of 1,024. Its own heap peaks at about 270 MiB.
- **Cause.** The test was wrong. `MemStats.HeapSys` is the peak of the whole process, and the package's parallel tests had raised it. A single pass runs those later, so it depended on the order of the tests.
- **Fix.** The test runs in a child process. The limit and the workload are unchanged.
- **Test.** The package passes with `-count 2`.
- **Cost.** One process start.
