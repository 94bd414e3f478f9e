# N16-7: a centered bright area counts as vignetting

State: open

Found by a model that wrote none of the code.

- **Symptom.** A possible bulge gives `damaged:false`, where it was unsupported before.
- **Cause.** The image cannot tell light from shape.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
