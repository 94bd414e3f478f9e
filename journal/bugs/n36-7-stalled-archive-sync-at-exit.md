# N36-7: a stalled sync of an archive seemed to delay a seat's exit

State: within the promises; the code is unchanged

Suspected by a model that wrote none of the code. It is no bug of the seat, and no code changed.

- **Symptom.** With an archive's `fsync` delayed by a tracer, a seat's parent saw its exit 33 s after SIGTERM.
- **Cause.** The seat does not wait for the archive. In a repetition with a delay of 20 s, it had exited with 0 within 0.5 s: its main thread was a zombie, and the only other
  one was in the tracer's stop. Linux reports an exit only after the last thread's, so the parent waited for 17 s.
- **What remains.** By reasoning, an uninterruptible sync on a real disk delays the report of an exit, and the `execve` of an upgrade, in the same way. Only archiving in a separate process would avoid that.
- **Test and cost.** None.
