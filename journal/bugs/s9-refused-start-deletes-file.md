# S9: a refused start deleted a file of another seat

State: fixed

Found by a model that wrote none of the code. A seat whose `data_directory` named another consortium's running seat deleted that seat's `signed-epoch`.

**Cause.** It took the foreign snapshot for a corrupt one, before any lock or identity check. `seat recover` did the same to a directory that was in use.

**Fix.** A start first reads the identity of every WAL segment, and then takes a lock on the whole directory, which it holds in every phase.

**Test.** `TestDirectoryOfAnotherSeatOrProcessIsRefused`.

**Cost.** A data directory has an empty file `LOCK`.
