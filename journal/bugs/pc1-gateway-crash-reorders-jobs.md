# PC1: A gateway's crash reordered a device's files and messages

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A device sent a large input and then a small one, as files or over MQTT. After a crash of the gateway, the small one entered the log first.
- **Cause.** The dispatcher stored a small input with its entry, and concurrent calls of `Store` ended in any order. So the later job was restored at once, while the earlier one waited for its source.
- **Fix.** An entry gets its input only from `Store`. For those two sources, that first writes the device's earlier jobs. The syncs still overlap.
- **Tests.** `TestFilesKeepTheirOrderAcrossAPowerLoss`, `TestMessagesKeepTheirOrderAcrossAPowerLoss`.
- **Cost.** A small HTTP job without a response now waits for its retry after a crash, as a large one did.
