# N19-3: a start deletes the healthy copy of a failing segment

State: open

Found by a model that wrote none of the code.

- **Symptom.** The next read error left a gap that no peer could fill.
- **Cause.** `recoverSegments` prefers a segment that leaves quarantine.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
