# N28-5: the page took a large certificate with sorted keys for the input

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A valid certificate of 2.1 MB, dropped on the page after `jq -S`, went into the input field.
- **Cause.** The page looked for a proof file's keys in the first 1 MiB, and `epoch_proofs` sorts before `format` and `votes`.
- **Fix.** It also reads the last 1 MiB. The two parts hold all text before and after the epoch proofs.
- **Test.** "a dropped file that starts with over 1 MiB of epoch proofs is not taken for the input" in `js/`.
- **Cost.** None known.
