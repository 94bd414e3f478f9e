# C5: one device's incomplete messages added 4 GiB to a rival's seat

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 50 authenticated HTTP/2 connections opened 240 streams each, and sent 192 KiB messages without their last byte. Nothing was evicted.
- **Cause.** An authenticated stream was charged 32 KiB whatever it held, and one account could use all 6 GiB of charges.
- **Fix.** A connection is charged for its messages, headers, queries, subscriptions and unread responses, at twice their live size. [Each account has limits](../../docs/configuration.md#connections-and-open-files), and loses its largest connections first. A revoked key's connections leave its owner's account.
- **Same mistake elsewhere.** Connect waits for a message or a write with a pooled buffer of up to 8 MiB, so it gets only complete messages, and encodes into new buffers. net/http kept an unread response and an unread body after the handler's charge had ended. Connections shared 1,024 buckets for invalid signatures, so a rival could delay an honest gateway; each has its own.
- **Tests.** `TestIncompleteMessagesAreChargedToTheirOwner`, `TestOneOwnerCannotTakeAllMemory`, `TestRevokedKeysConnectionsLeaveTheOwnersAccount`, `TestHeldBytesEvictNeitherSmallConnectionsNorANewGateway`, `TestInvalidCredentialsDelayOnlyTheirOwnConnection`.
- **Cost.** At one seat, one owner can keep at most 32,768 SDK connections or about 10,900 HTTP connections with a request, instead of 65,536. All owners together can keep twice that. Each HTTP message is copied once more.
- **A replay of a skipped request.** A request that the log had skipped was new to intake again, so its replay put a rival's connection into the owner's account, whose limit it then shared. Intake keeps each device's highest admitted sequence, and only a higher one moves a connection. A restart forgets those sequences, which admits one connection for each skipped request that is still not logged. Tests: `TestReplayOfARequestThatTheLogSkippedIsMarkedAsReadmitted`, `TestReadmittedRequestDoesNotMoveItsConnectionToTheOwnersAccount`.
