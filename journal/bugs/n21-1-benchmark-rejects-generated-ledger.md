# N21-1: the documented benchmark rejected the generated ledger

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `BenchmarkLargeLedger` failed on the output of `ledgertest/generate`: "segment belongs to consortium".
- **Cause.** It used the manifest of the golden ledger, which keeps the first rules, whereas the generator uses the current ones.
- **Fix.** It loads the manifest that the generator writes. It also measures an index rebuild.
- **Test.** `TestBenchmarkOpensAGeneratedLedger`.
- **Cost.** None.

The figures that [N12-2](n12-2-altered-archive.md)'s signature checks had outdated were measured again, with 2 million jobs on three cores of a busy machine. The earlier ones had 10 million jobs and another load, so the ratios are rough.

| Measure | Without the checks | With them, three runs |
|---|---|---|
| Open and close | 10 ms | 502, 87 and 90 ms |
| Job with its certificate, mean | 1.4 ms | 3.6, 4.0 and 4.1 ms |
| Search by reference, mean | 0.6 ms | 0.9, 1.1 and 1.1 ms |
| Index rebuild, per job | about 6 µs | 36, 34 and 36 µs of CPU |
