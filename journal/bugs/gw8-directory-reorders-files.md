# GW8: Files in different subdirectories entered the log out of order

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Of 200 pairs of files that were 10 ms apart, 9 to 24 had their sequences reversed.
- **Cause.** A scan could miss a file and see a newer one, which then settled one scan earlier.
- **Fix.** A file also waits for each older one that is settling and was seen at most one scan after it. A claim that fails for lack of space or descriptors stops the scan.
- **Rejected.** Waiting for every older file. One with a time in the future would wait for as long as the camera uploads.
- **Test.** `TestFileWaitsForAnOlderOneThatItsScanMissed`.
- **Cost.** Such a file waits for one more scan.
