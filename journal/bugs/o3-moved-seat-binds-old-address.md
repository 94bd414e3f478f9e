# O3: a moved seat bound its old address

State: fixed

Found by a model that wrote none of the code. A seat that was moved while it was down, or lost its disk after a move, exited with a bind error.

**Cause.** It listened on the address of its stored epoch before it asked for later ones.

**Fix.** If the listen fails, the seat asks its peers. If an amendment has moved it, it joins the newest epoch by snapshot.

**Test.** `TestSeatThatWasMovedWhileDownStartsAtItsNewAddress`.

**Cost.** An ordinary bind error is reported after one poll of the peers, of at most 8 s.
