# N36-3: Exports omitted removed records, and exited with 0

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** An owner removed the evidence against itself from its archive, or changed a job's reference, and recomputed the checksums. `audit evidence` and `audit certificates --reference` omitted those.
- **Cause.** They verified only what they had selected.
- **Fix.** They verify every entry of the range. An export by ID does not, since it fails unless it finds its one certificate.
- **Test.** `TestExportsReportAnEntryWhoseRecordsWereRemoved`.
- **Cost.** These exports take as long as `audit verify`. For 61,834 jobs, `audit evidence` takes 0.69 s instead of 0.13, and 8.8 s of CPU time instead of 0.3 (medians of three runs on 32 cores).
