# Y4: both verifiers accepted evidence against an honest owner

State: fixed

Found by a model that wrote none of the code. A rival submitted an input on which a user's kernel is not deterministic, and copied four honest votes into a `forged_vote` file.

**Cause.** A vote names only the request's digest, so a verifier did not know the kernel.

**Fix.** If the consortium has had a user's kernel up to the evidence's epoch, evidence about votes must hold its request, of another kernel. Version 3 of the file already has that field.
Earlier epochs count because an open job outlives its kernel's retirement. The JavaScript verifier reads the kernels of each amendment for that.
A ledger record has no request, so `audit verify` checks only its signatures, and `audit evidence` writes no file that would not verify. [N1-8](n1-8-false-evidence-in-log.md) is the log's part.

Signing such votes under another tag would have left all released votes usable against their owners.

**Tests.** The vectors `evidence-of-user-kernel`, `evidence-of-retired-kernel` and `evidence-hides-user-kernel`, in Go and JavaScript, and `TestExportProofsOmitsRepetitionsAndUserKernels`.

**Cost.** In a consortium with a user's kernel, a true file without `job` cannot be told from the rival's, and must be exported again from a ledger or archive that has the assignment.
