# N19-4: a worker forgets that the seats have moved

State: open

Found by a model that wrote none of the code.

- **Symptom.** After seven moves, no restarted worker found a seat.
- **Cause.** A running worker stores no epoch proof.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
