# N3-11: a large manifest ended all amendments after 56

State: fixed

Found by a model that wrote none of the code. With 16 users' kernels of 16 vectors each, the log refused key rotation 57 and every later amendment.

- **Cause.** A certificate carries the proof of every epoch, each proof holds a whole manifest, and a file had at most 1 MiB. A draft had the same limit.
- **Fix.** In both verifiers and for drafts, the 1 MiB no longer covers the epoch proofs. Under rules 19 the log enacts 1,024 amendments, whatever their size.
  No layout changes, so a verifier of 06d8b20 reads each certificate that the log could produce before.
- **On real processes.** That manifest went through 81 amendments, the last a key rotation. A seat that had missed all of them, a wiped seat and a new device followed. Both verifiers accepted the certificate of 1.2 MB.
- **Tests.** `TestKeyRotationFollowsManyAmendmentsOfALargeManifest`, `TestLogEnactsNoEpochThatACertificateFileCannotProve`, `TestEpochProofsDoNotCountTowardTheBodyLimit`,
  `TestEpochProofsDoNotCountTowardTheDraftLimit`, `TestCertificateDownloadsShareALimitOfEpochProofs`, and "applies the size limit to the text outside the epoch proofs" in `js/`.
- **Cost.** There is still an end, 20 years away at one amendment a week. A verifier now reads up to 86 MiB, and refused three malformed files of 80 MB in about 1 s each, with 120 MB in Go and 580 MB in Node.
  A seat encodes at most 1,024 proofs at once for certificate downloads.

| Amendments of that manifest | Certificate | `tallyport verify` | `js/cli.js` |
|---|---|---|---|
| 56 | 0.9 MB | 0.14 s | 1.5 s |
| 100 | 1.5 MB | 0.28 s | 2.6 s |
| 1,024 | 15.8 MB | 2.7 s | 50 s |

Each time is one run on two cores of a busy machine.

**Only reasoned.** A proof with only the keys needs a new signed layout, which no deployed verifier reads. Coding each manifest as a difference keeps the limit dependent on what changes, and on 10 signatures for each epoch.
