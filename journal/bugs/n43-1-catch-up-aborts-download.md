# N43-1: A restarted seat aborted a valid key's download

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A seat restarted alone, and served a long list. When its peers returned, it aborted the response. This was a regression of [N37-5](n37-5-download-outlives-revocation.md).
- **Cause.** The seat hides its keys while it catches up, and the download took that for a revocation.
- **Fix.** A download continues while the seat is not ready and knows no such key. `GetInput` shares that check; a model that read the code noticed that it had its own.
- **Tests.** `TestLongResponseContinuesWhileTheSeatCatchesUp`, `TestInputDownloadContinuesWhileTheSeatCatchesUp`.
- **Cost.** A download that began before the catch-up notices a revocation only after it.
