# N19-1: `seat recover` reported a recovery that it had not done

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A restored host started `seat run` at boot. `seat recover` then printed `recovered` and exited 0. The seat signed a round twice, and beside two faulty owners one job ID got two certificates.
- **Cause.** Beside any running seat, the command only printed the progress.
- **Fix.** The seat's status says whether it trusts its disk, and the command then fails and says to stop the seat. It does not set the mark remotely: operators also run it to watch, and three marked seats [end the log](k4-stuck-wiped-seat.md). So a restored seat that is left running still counts as faulty, as [the guarantees](../../docs/guarantees.md) say.
- **The same kind, found by reading.** A seat of 06d8b20 does not report that field, so the command fails beside one, unless its phase is `recovering`. The command of 06d8b20 itself still reports a recovery.
  An interruption before the seat had opened its WAL, as in the phase `joining`, promised a recovery at the next start. It now says to repeat the command.
- **Tests.** `recoverLostDisk` in the end-to-end setup test, and `TestRecoverPromisesOnlyWhatTheSeatReports`.
- **Cost.** The command no longer follows a backfill after a restart.
