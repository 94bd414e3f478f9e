# N12-6: a seat that missed a rotation follows the ended epoch

State: open

Found by a model that wrote none of the code.

- **Symptom.** With three retired keys and two dishonest owners, it served a forged result, or failed at each start.
- **Cause.** It finalizes entries on five signatures of its stored epoch before it has asked for later ones.
- **Fix.** [A patch](patches/n12-6-epoch-lease.patch) passes the reproduction, but has had no full CI run or independent test, and is not applied.
- **Test.** None yet.
- **Cost.** None.
