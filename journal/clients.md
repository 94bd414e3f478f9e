# Clients for devices without Go

## Problem

A Python camera needed its own client of 114 lines, which accepted 5 of 29 invalid certificates. And `docs/formats.md` had gained version 3 without an independent reader.

## The specification

A model that had read neither the Go nor the JavaScript verifier wrote the Python one from the specification and the vectors. It passed all 95 vectors at its first run.
The model then read the JavaScript verifier and parts of the Go one, to settle its guesses:

| The specification | The guess | Result |
|---|---|---|
| "A verifier needs a manifest body only up to its kernels" | Evidence needs the kernels' digests, which come last | The sentence was wrong |
| Did not define a user's kernel | One whose digest is not zero | Right |
| Did not say which consortium ID a later epoch's layouts have | The founding one | Right |
| No defaults for `share`, `digest` and `vectors`; nothing on a wrong `format_version`, or on host bits | Zero or empty; errors | Right |
| "The previous epoch's last" height is unknown if that epoch is omitted | That of the last proof | Right |
| Nothing on base64's unused bits, or on bytes after the sealed fields or an epoch proof | Errors | Right |
| Allowed any request in evidence of version 3 | A nonce is allowed | Wrong |
| Required `sealed_output_base64` if a sealed job is certified | So also if it is empty | Wrong: it is then omitted |
| Did not say whether a forgery's outcome is checked like a certificate's | Its committee's epoch and its three owners are | Wrong: the seats' signatures suffice |
| Compared only the input with the device's job | The kernel, parameters and capture time matter too | Added to step 7 |

After those three corrections, the three verifiers agreed on 27,714 edits of the valid vectors, of which 1,453 are valid.

## Ed25519

OpenSSL, through `cryptography`, also has the AES that sealed jobs need. It applies rules 1 and 3, but accepts the identity as R, and keys of any order.

| Test of a key's order | Cost |
|---|---|
| libsodium, through PyNaCl | A second native dependency. Not built. |
| Multiplying by L in Python | Milliseconds for each key, and our own curve arithmetic. It is the tests' reference. |
| X25519 with the scalar 5L − 1 (chosen) | One call of OpenSSL |

The JavaScript verifier repeated its own test for each key of each epoch proof. One cache for all keys cut a certificate with two proofs from 60–75 ms to 20 ms, together with a faster concatenation of bytes.

## Stale certificates

The gateway chooses the nonce, and the idempotency key is not in the request. The capture time is the only signed value that a device can make fresh without giving up its reference.
A job with the caller's key gets no automatic capture time, because its retry after a crash would then reject the first attempt's genuine certificate.

## Packaging

npm 11 ignores `#path:js` in a git URL, so the repository's root has the installable `package.json`.
