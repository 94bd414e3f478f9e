# N19-1: `seat recover` reported a recovery that it had not done

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A restored host started `seat run` at boot. `seat recover` then printed `recovered` and exited 0. The seat signed a round twice, and beside two faulty owners one job ID got two certificates.
- **Cause.** Beside any running seat, the command only printed the progress.
- **Fix.** The seat's status says whether it trusts its disk, and the command then fails and says to stop the seat. It does not set the mark remotely: operators also run it to watch, and three marked seats [end the log](bug-k4-stuck-wiped-seat.md). So a restored seat that is left running still counts as faulty, as [the guarantees](../docs/guarantees.md) say.
- **Test.** `recoverLostDisk` in the end-to-end setup test.
- **Cost.** The command no longer follows a backfill after a restart.
