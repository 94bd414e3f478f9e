# N3-6: a large revocation got an honest seat restricted as a flooder

State: fixed

Found by a model that wrote none of the code. `device revoke --csv` of 50,000 long names stopped after 7,000 to 16,000 rows. All peers restricted the seat,
which then could not revoke even one key for minutes.

**Cause.** The mempool filled a block whenever any budget was left. The log deferred nearly all of each block, the seat proposed it again, and the deferred bytes
passed the flood limit in about a second. Those full blocks then exceeded the restricted rate, which renewed the restriction. A backlog of late votes did the same.

**Fix.** The mempool subtracts the highest price of each entry in flight from the budget that the last commit left, and takes entries only while some remains.
That holds for every kind of entry. Enrollments leave half of the request budget to submissions, but always get a small part, so that neither starves the other.
A payload that is not delivered in 5 s of log time releases its units. Amendments have their own allowance, beyond which they are junk, so only one is in flight.
The renewal of a restriction stays, since it is what contains a real flooder.

**Tests.** `TestBulkRevocationStaysWithinTheBudget` and `TestBacklogOfLateVotesStaysWithinTheBudget`. Without the prices, the seat is restricted after 186 and 648 ms of log time.

**Cost.** One seat has at most about 22,000 submissions, or 5,500 votes of 1 KiB, in flight. The budget allows about 3,900 revocations a second, as before.
