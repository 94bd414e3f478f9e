# N28-3: a draft escaped its size limit, and unknown keys made it take minutes

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A draft with a comment of 80 MB was accepted. One of 23 MB with 20,000 unknown keys ran until it was killed after 25 s.
- **Cause.** N3-11's fix exempted every long base64 word from the limit. And the TOML decoder scans the whole file for each key that it rejects, in any configuration file.
- **Fix.** Only the first 1,024 decoded epoch proofs are exempt, up to 64 KiB each. The pass that indexes a file's keys finds the unknown ones, and stops after 20.
  Those two drafts are now refused in 1.0 s and 0.2 s. The slowest of eleven malformed drafts, with a number of 80 MB, took 3.1 s.
- **Tests.** `TestBase64OutsideEpochProofsCountsTowardTheDraftLimit` and `TestErrorsAboutUnknownKeysAreLimited`.
- **Cost.** An error lists at most 20 unknown keys. It names one in an array of tables with its index, as `owners.2.nme`.
