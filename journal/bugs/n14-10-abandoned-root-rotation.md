# N14-10: an abandoned rotation of the root key blocked the next rotation

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After `rotate-keys --root`, the owner deleted the unused keys, as the command advises. Its next draft still listed the deleted root key, so it could not sign.
- **Cause.** `owner.toml` takes a new key at once, and nothing restored the old one.
- **Fix.** Without `--root` and without a `root.key.next`, the command takes the root key in force from the seats. The file `root.key` cannot serve, since it may be offline or outdated.
- **Test.** `TestAbandonedRootRotationDoesNotBlockTheNextRotation`.
- **Cost.** One poll of the seats, of at most 8 s. If fewer than five answer, or the directory has no `seat.toml`, the file keeps its root key as before.
