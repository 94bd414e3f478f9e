# C2: a Java client could not connect

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** The JDK ended the handshake with "Empty issuer DN not allowed", at seats and workers, before it called the trust manager.
- **Cause.** The self-signed X.509 container had no subject, and so no issuer.
- **Fix.** Both are `CN=tallyport`. The pinned key is unchanged.
- **Test.** `TestCertificateHasAnIssuer`.
- **Cost.** 40 bytes in each handshake.
