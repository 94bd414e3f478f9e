# N18-5: after an outage, one backlog starved the other devices

State: fixed

Found by a model that wrote none of the code. In 4 of 5 runs a device on a fast link was refused for 60 s, on an idle fleet.

**Cause.** The seats' [limit on devices whose inputs were late](k7-devices-on-one-link.md) had one slot and no queue.

**Fix.** The limit is removed, with its tests.

**Test.** `TestDeviceIsAdmittedBesideAnotherUploadAfterAnOutage` fails with the limit.

**Cost.** On K7's shared link, 28 of 30 jobs failed without the limit, and 17 with it.
