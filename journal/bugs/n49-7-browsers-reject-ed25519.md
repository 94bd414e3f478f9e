# N49-7: a browser cannot connect to a seat

State: open

Found by a model that wrote none of the code. The manual advertised gRPC-Web without a condition, but Chromium 156 ends the handshake with `ERR_SSL_VERSION_OR_CIPHER_MISMATCH`. A CORS preflight gets 405, and `application/grpc-web-text` 415.

**Cause.** A seat proves the manifest's `seat_tls_key`, which is an Ed25519 key. TLS 1.3 lets a server sign only with an algorithm that the client offers, and Chromium does not offer Ed25519.
So no server can both prove that key and serve that client.

**Attempt, built and dropped.** The seat also had a generated ECDSA P-256 certificate, for clients without Ed25519. Chromium then got the seat's answer, but only with certificate errors ignored.
That key is not in the manifest, so the client would send its token to a server that it cannot authenticate. The pinned key is the stronger promise.

Only reasoned: a second key in the manifest changes its format, and a page cannot pin it. A certificate from a CA, with CORS, would be a new feature with a second root of trust.

**What works.** [The manual](../../docs/device-api.md#clients) now lists the clients, and says that a browser needs a proxy. On real processes, Chromium reached a seat through a TLS proxy with an ECDSA key,
and curl called it in the three binary content types of gRPC-Web, over HTTP/1.1 and HTTP/2. Other browsers were not tested.

**Tests.** `TestServerHasACertificateForAClientWithoutEd25519` in `internal/transport` is the expected failure. `TestSeatServesGRPCWeb` covers the protocol.
