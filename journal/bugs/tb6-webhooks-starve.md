# TB6: Of 32 webhooks with one reader, three delivered nothing, and none showed as blocked

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 29 of 32 results had arrived after 90 s, and `webhook_blocked` was 0. It was also 0 while no seat was reachable.
- **Cause.** A feed keeps eight streams, the seats allow a reader 7 × 32, and none was ever released. A feed that waits gives no error, and an idle one no batch, so the webhook could not tell the two apart.
- **Fix.** A gateway opens at most 24 feeds for a reader, and 96 for an owner. While others wait, a webhook releases its feed at its first progress after 2 s. It always does so when its endpoint fails.
  `WatchOptions.ReportsIdle` gives a batch each second while three seats answer. That counts as progress, and 10 s without a batch set the metric.
- **Rejected.** Refusing such a configuration, which would stop gateways that run. One shared feed, which would lose the seats' filters, and tie each webhook to the slowest.
- **Tests.** `TestAllWebhooksOfOneReaderDeliver`, `TestWebhookIsBlockedWhileNoSeatIsReachable`, `TestIdleFeedReportsBatchesOnlyWhileThreeSeatsAnswer`.
- **Cost.** Beyond those limits, about 2 s of delay for each further 24 webhooks, and up to 12 new feeds a second for each reader, also while the log is idle. A failed delivery reopens its feed.
