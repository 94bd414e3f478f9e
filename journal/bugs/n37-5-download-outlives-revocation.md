# N37-5: a revoked key's download continued

State: fixed

Found by reading, by a model that wrote none of the code.

- **Symptom.** On real processes at 384 kbit/s, a reader was revoked 2 to 4 s into two `FindJobs` responses. It received all 1.8 MB of each, in 39 s.
  A certificate file had no check either, and no time limit since N28-6. `GetInput` already checked each chunk (`TestRevocationEndsADownload`).
- **Cause.** The token was verified only before the response.
- **Fix.** A certificate file, `GetJob` and `FindJobs` verify it again before each further 64 KiB, and abort the response, so that a truncated body is an error.
  The same case ends after 192 to 256 KiB, with HTTP/1.1 and HTTP/2. A certificate file uses the same code, and was not tried on real processes.
- **Test.** `TestRevocationAbortsALongResponse`.
- **Cost.** One signature verification for each 64 KiB after the first.
