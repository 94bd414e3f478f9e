# N14-8: a seat that missed an amendment blamed its peers' builds

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** It logged `refusing a seat with other rules` for six healthy peers of the same build. A second model found this too (N12-7).
- **Cause.** Any other base height counted as other rules, but each amendment changes that height.
- **Fix.** A seat does not report a peer with a later base, nor, after an amendment, one with the same rules.
- **Test.** `TestPeerOfAnotherEpochIsNotBlamedForItsRules`.
- **Cost.** In the upgrade from f4794be, only the seat with the higher base reports two bases that differ.
