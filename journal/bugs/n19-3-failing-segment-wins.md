# N19-3: a start deleted the healthy copy of a failing segment

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A seat backfilled a segment that gave EIO, and restarted while the file was readable. The next read error left a gap that no peer could fill.
- **Cause.** The start renamed a readable `*.segment.corrupt` back, since archives know a segment by its name, and deleted the copies that it overlapped.
- **Fix.** The file is never used again. If other segments hold all its heights, they stay. Otherwise the start writes a new file with its bytes and its former name, and verifies and syncs that before it deletes a partial copy.
- **Tests.** `TestStartKeepsHealthyCopiesOfAFailingSegment`. `TestReadErrorsLoseNoEntry` and `TestReadErrorsHideNoRestoredSegment` required the former name also where a complete copy existed, which is this bug. In that one case they now require the same bytes under the quarantined name.
- **Cost.** The quarantined file takes up to 128 MiB until the operator deletes it. A complete copy has a new name, so `prune` needs another `archive` first, as after any backfill.
