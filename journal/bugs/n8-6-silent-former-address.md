# N8-6: a first read failed if the former addresses of moved seats were silent

State: fixed

Found by a model that wrote none of the code. `job find` and `job get --seat` failed after 10 s, with seven ready seats.

**Cause.** A new epoch did not cancel the TLS handshake with a former address.

**Fix.** A seat's move cancels its dials and unanswered handshakes, for reads and streams, which then use the new address. A read without an answer for
3.3 s starts a poll for epochs.

**Tests.** `TestReadsFollowSeatsWhoseFormerAddressesAreSilent`.

**Cost.** At most one poll in 10 s during slow reads.
