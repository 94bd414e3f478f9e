# N5-2: one device's incomplete TLS messages added 4 GiB to a rival's seat

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 6,000 authenticated connections each sent a 256 KiB Certificate message without its last byte. Nothing was evicted.
- **Cause.** crypto/tls buffers a whole handshake message before it rejects its type, and TLS had a flat charge.
- **Fix.** At seats and workers, a connection is charged for its longest run of record content that yields no plaintext. The same load adds 533 MiB.
- **Same mistake elsewhere.** The buffer of a large message in the first handshake stays after authentication, and the same charge covers it. An incomplete HTTP/1 header had no charge on an authenticated connection; it has one for each byte and line.
- **Rejected.** A charge for the sum of such bytes, which would grow for a client that pads its records.
- **Tests.** `TestHandshakeMessagesAreChargedAfterAuthentication`, `TestApplicationDataAndPaddingLeaveNoGrowingCharge`, `TestIncompleteHTTP1HeaderIsChargedUntilItsRequestEnds`.
- **Cost.** A few additions for each read. Throughput was not measured.
