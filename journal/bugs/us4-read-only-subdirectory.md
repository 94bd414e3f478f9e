# US4: Photos in a camera's own subdirectory were never taken, and were read in every scan

State: fixed, except that the operator must grant the permission

Found by a model that wrote none of the code.

- **Symptom.** A camera with umask 022 created a subdirectory. Its 200 photos waited, and the gateway read up to 993 MB/s.
- **Cause.** The gateway may not rename in that directory, and read each file before it tried. The manual named no umask.
- **Fix.** After one denied rename, the directory is skipped for 8 s. The log names the remedy, the device counts as blocked, and the manual's set-up has a default ACL.
- **Open.** Without write permission no process can rename or delete a file, so the photos still wait for it. Giving the unit `CAP_DAC_OVERRIDE` would let a network service write to all files.
- **Test.** `TestReadOnlyDirectoryIsNotReadInEachScan`.
- **Cost.** None.
