# N21-1: the documented benchmark rejected the generated ledger

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `BenchmarkLargeLedger` failed on the output of `ledgertest/generate`: "segment belongs to consortium".
- **Cause.** It used the manifest of the golden ledger, which keeps the first rules, whereas the generator uses the current ones.
- **Fix.** It loads the manifest that the generator writes. It also measures an index rebuild.
- **Test.** `TestBenchmarkOpensAGeneratedLedger`.
- **Cost.** None.
