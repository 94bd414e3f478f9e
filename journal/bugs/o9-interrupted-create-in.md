# O9: an interrupted `enroll --create-in` could not be repeated

State: fixed

Found by a model that wrote none of the code. After SIGHUP every repetition said "is not a device or reader directory".

**Cause.** A half-written directory counted as a credential.

**Fix.** Each credential is written under a temporary name and renamed.

**Test.** `TestInterruptedCreationOfCredentialsCanBeRepeated` in `internal/e2e`.

**Cost.** A kill can leave `.tmp-*` directories, whose keys were never enrolled.
