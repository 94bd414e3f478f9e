# N14-12: the upgrade steps stopped devices of f4794be

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Such a device works with seats of 06d8b20, but exited with 75 after the upgrade, although its job was certified.
- **Cause.** The upgrade is an amendment, which those programs cannot verify. The changelog said to upgrade devices at any time.
- **Fix.** The step now orders their upgrade first. Released programs cannot be changed.
- **Test.** None, since only the instructions were wrong.
- **Cost.** None.
