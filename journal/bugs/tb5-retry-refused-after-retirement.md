# TB5: The retry of a certified key was refused once its kernel was retired

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After an amendment, a repeated `POST` got 400 `invalid_request`, while `GET` gave the certificate.
- **Cause.** The gateway checked a request against the newest manifest and the device's present defaults before it looked up the key. A changed cost range or input limit did the same.
- **Fix.** Only the fingerprint judges the request of a known key, also a dormant one. The key of a file, or of a message without one, depends on the input, so such a request is read before it is refused.
- **Test.** `TestGatewayAnswersARetryAfterItsKernelIsRetired`.
- **Cost.** One more lookup in the store for each request with its own key, which a Bloom filter answers. An invalid request under a known key now gets 409 `conflict`.
