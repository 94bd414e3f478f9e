# N36-5: A kernel's name and version could come to mean other files

State: fixed

Suspected by a model that wrote none of the code, and then staged.

- **Symptom.** An amendment retired `line-count/1` and added other files under that name and version. On real processes, a job of version 1 was then certified with them. In a worker's test, a retired kernel's job ran on files that the manifest had never pinned.
- **Cause.** A request names its kernel only by name and version. Nothing kept those from being used again, and workers checked files only against the newest manifest.
- **Fix.** `manifest amend`, `sign` and `submit` refuse such a draft. It is no rule of the log, since 06d8b20 may have enacted one, and an amendment needs three honest owners' signatures. Workers check a retired kernel against its last pin.
- **Test.** `TestDraftGivesNoUsedKernelVersionOtherFiles` and `TestRetiredKernelDoesNotRunWithOtherFiles`.
- **Cost.** A corrected kernel needs a new version, as the manual already said.
