# K21: two pages contradicted the product, on key files and on failing jobs

State: fixed

Found by a model that listed the documents' promises.

- The configuration page said that no key is ever replaced, but a seat renames its rotated keys over the retired ones. The page was wrong: retired keys [must be destroyed](../../docs/leaked-key.md#why-retired-keys-must-be-destroyed).
- `TallyportJobsFailing` is documented as "over 1% of jobs fail", but left out `invalid_request`. The rule was wrong: that status also ends each job of a retired kernel, or of one that the workers lack.
  It counts every failure, which `deploy/alerts_test.yml` checks. The cost is that one owner's misconfigured devices can raise the alert at every seat, as their missing inputs already could.
