# N1-3: one read error on `signed-epoch` made a seat count as wiped

State: fixed

Found by a model that wrote none of the code. An `EIO` during an amendment made the seat delete the intact file. On three seats it halted the log.

**Cause, fix, test and cost** are those of [the lead on unreadable epoch files](lead-unreadable-epoch-files.md). A running seat does not read the file.
