# The upgrade's checks misread the requests in a WAL of an earlier release

State: fixed

Seen while the acceptance nonces were removed. `payload.DecodeStored` read a submission of payload versions 1 and 2 with the present layout, which had gained a list of nonces. A payload with a request then failed to decode, and counted as empty.
By reading, `tallyport dev` could therefore upgrade a killed directory of 06d8b20 or 392890d although an ack was in no ledger, and a seat of f4794be could call itself settled beside a request in its WAL.

**Fix.** Each released layout has its own decoder. **Test.** `TestDecodeStoredReadsTheRequestsAndVotesOfReleases`, on payloads that the releases encoded. **Cost.** None.
