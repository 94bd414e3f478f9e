# N13-8: in an outage, a job that an amendment allows was a usage error

State: fixed

Found by a model that wrote none of the code.

**Cause.** `FetchKernel` ignored whether any seat had answered.

**Fix.** With fewer than three answers `FetchAmendments` returns a refusal, which names what the known manifest does not allow. `FetchKernel` keeps its released signature, which interfaces and function values depend on.

**Test.** `TestUnknownKernelIsRefusedWhileNoSeatAnswers`.

**Cost.** Offline, a misspelled kernel exits with 75 instead of 2.
