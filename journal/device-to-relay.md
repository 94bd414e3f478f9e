# From the device to its relay

The SDK's pacing, homes and path probes are replaced by `internal/sender`. [The manual](../docs/sdk.md#sending) has the model.
