# N19-5: commands print a predecessor's job under the newcomer's name

State: open

Found by a model that wrote none of the code.

- **Symptom.** `outbox list`, `token` and `job input` name the wrong owner.
- **Cause.** They format the seat index with the newest manifest.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
