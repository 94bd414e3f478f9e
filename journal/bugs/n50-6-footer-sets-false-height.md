# N50-6: A restored file's footer set a false last height

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A restored file had a valid header, zeros, and a footer that named height 1,000,000. The seat was `ready` at that height, and signed no checkpoint until a restart.
- **Cause.** `verifyLastHeight` rejected only a last chunk that it had read and found altered. A chunk with a wrong checksum never reached that check.
- **Fix.** The last chunk must be read and valid. A segment that `PROVEN` lists as unchanged and proven to its end keeps its last height even if that chunk is unreadable.
  `deferUnknownEpochs` had the same mistake after a passing I/O error, and now reads that chunk again.
- **Tests.** `TestRestoredFooterCannotRaiseTheLastHeight` and `TestReadErrorsLetNoUnknownEpochRaiseTheLastHeight`.
- **Cost.** A corrupt last chunk of an unproven segment is salvaged at the start instead of at its first read. The ledger then ends below that chunk, as it does after a torn write.
