# GW6: A running gateway kept a device's replaced key

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After a device got a new key, its jobs stayed pending until a restart.
- **Cause.** The key was loaded once.
- **Fix.** The key is loaded again after each denial, before that is reported. An SDK client holds one key for each device, so the new key uses a further client.
- **Test.** `TestReplacedKeyIsUsedWithoutARestart`.
- **Cost.** One more client, with its connections, for each replacement of the most often replaced key, until a restart.
