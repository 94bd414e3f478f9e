# N55-1: A seat that started with an empty ledger let no worker pull the inputs that it replayed

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A seat was killed before its first entry, or lost its ledger while the log was young enough for a replay. None of four inputs of that time was kept.
- **Cause.** The dispatcher took a start height of 0 for unknown, and then announced no relay during the replay.
- **Fix.** It treats 0 like any other height. The finder's three cases each kept 4 of 4.
- **Test.** `TestInputIsKeptAlthoughItsSeatStartsWithAnEmptyLedger`.
- **Cost.** Such a replay also makes workers ask for inputs that the replicas have freed.
