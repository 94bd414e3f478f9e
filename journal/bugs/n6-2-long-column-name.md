# N6-2: a long column name made cold-chain overrun its cost

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. A log with a name of 60 KB and 80,000 rows cost 50 ms and took 8.5 s.

- **Cause.** Each row searched the name for digits.
- **Fix.** The name becomes a `columnRule` once. The rows' checks keep only 256 bytes of it, for messages.
- **Test.** `TestExtraColumnKeepsTheRuleAndABoundedName` checks that bound, not the time.
- **Cost.** None.
