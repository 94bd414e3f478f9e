# N23-6: the verifiers differed on integers in a manifest

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Go accepted `min_cost_ms = -0`, and JavaScript did not.
- **Cause.** The JavaScript parser read only decimal integers without a minus sign.
- **Fix.** It reads TOML's whole integer grammar: either sign, hexadecimal, octal, binary and underscores.
- **Tests.** Both verifiers run 25 more spellings from `manifest-edits.json`. "edits of form and of unhashed values keep the consortium ID" checks their values.
- **Cost.** None known.
