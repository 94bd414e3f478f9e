# N17-1: a kernel that failed its vectors got wrong outputs certified

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** As the title says, on real processes.
- **Cause.** The fix of N15-2, commit 0379779, ran a kernel again as soon as its files were hashed.
- **Fix.** That fix is undone.
- **Test.** None.
- **Cost.** N15-2 is open again.
