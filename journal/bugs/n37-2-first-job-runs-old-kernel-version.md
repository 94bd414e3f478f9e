# N37-2: on a distant or slow link, the first job after an added kernel version ran the old one

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** At round trips of 0.55 s or more, or at 128 to 256 kbit/s, version 1 certified a job 5 s after version 2 was added. If version 1 was retired too, the job failed as `invalid_request`.
- **Cause.** `FetchAmendments` waited 1 s and three round trips for its poll, but a new client has no sample of the round trip after 1 s. It also returned while the amendment's proof was arriving.
- **Fix.** Without a sample it waits for the poll until 4.5 s after the client's first one, and then three round trips. It also waits for a download of proofs. The finder's script then chose version 2 on all seven links, up to a round trip of 2 s, with and without the retirement. A client whose link comes up after those 4.5 s can still choose the known version for its first job.
- **Rejected.** Reusing a poll for 1 s after its end was built, and saved `submit` no time.
- **Tests.** `TestFetchAmendmentsFindsAKernelVersionOnADistantLinkOrBesidePausedSeats` and `TestFetchAmendmentsWaitsLongForASilentLinkOnlyOnce`.
- **Cost.** Only a user's kernel without a version pays. Without any amendment, `submit` took 5.3 s instead of 3.0 s at a round trip of 0.55 s, 9.3 s instead of 4.3 s at 1 s, and 18.3 s instead of 9.2 s at 2 s; at 0.3 s or less nothing changed. On a silent link, a client's first such job waits up to 4.5 s instead of 1 s, and at most half of its timeout.
