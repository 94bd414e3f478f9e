# N14-7: a running seat exited when its index was deleted

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** The next index write stopped the seat. It was also reported as N12-3.
- **Cause.** A missing file did not count as corruption of the index.
- **Fix.** It does, so the index is rebuilt.
- **Tests.** `TestIndexThatIsDeletedWhileOpenIsRebuilt`.
- **Cost.** None.
