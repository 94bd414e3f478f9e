# OP6: a revoked worker got inputs from an owner whose seat was down

State: fixed

Found by a model that wrote none of the code.

**How it showed.** It started 28 to 47 runs during that owner's next 40 jobs.

**Cause.** Rival seats told a relay only of its own owner's revoked workers, and the relay forgot even that when a connection ended. A replica without its seat likewise served revoked relays, and ignored new ones.

**Fix.** One message, `DirectoryUpdate`, replaces the fleet, the list of revoked workers and the kernels' offers. It has the workers that have changed, the catalog, the priorities and the seat's log time, which unlike the height also orders commits without records.
The own seat always sends it. A worker asks the rivals for theirs once its own seat is disconnected, has not advanced for 3 s, or lags by that much. It takes an entry from the own seat, or from three rivals that agree, and only if that copy is not older than the entry.
A relay that has had neither source for 4 s tells its devices that it is unavailable.

What remains: a revocation reaches the workers of a seat that has just been paused or cut off up to 4 s late.

**What failed.** Sending every seat's changes to every relay at all times was rejected before it was tried: an owner that keeps changing its workers would load all seats' links.

**Test.** `TestFleetChangeSeeds`, `TestRelayWithoutItsSeatFollowsTheFleet`, `TestDirectoryFollowsThreeRivalsAndNeverGoesBack`, `TestRelayWithAStaleDirectoryIsUnavailable`.

**Cost.** One more small frame a second to each own worker. A change of the fleet sends only the changed workers. A worker that has once lost its seat keeps six more connections, as a relay with devices does.
