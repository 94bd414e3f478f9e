# GW13: A form's encoded field or option was certified as an input

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A field with `Content-Transfer-Encoding: base64` was certified undecoded. A text field `reference` became a named input, and the job had no reference.
- **Cause.** `mime/multipart` decodes only quoted-printable, and every field counted as an input.
- **Fix.** The gateway decodes base64, and refuses an unknown encoding. It refuses a field that has an option's name and no filename.
- **Test.** `TestNamedInputsOfAReleasedKernel`.
- **Cost.** A named input with an option's name needs a filename, as `curl --form reference=@FILE` sends.
