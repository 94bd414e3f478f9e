# N1-4: `seat recover` beside a paused seat deleted its `signed-epoch`

State: fixed

Found by a model that wrote none of the code. The command failed on the WAL's lock, but at the next amendment that seat was `recovering`.

**Cause, fix, test and cost** are those of [S9](s9-refused-start-deletes-file.md). The command fails on the directory's lock before any change.
