# N23-2: a long search never finished on a slow link

State: fixed

Found by a model that wrote none of the code. 100 jobs at 128 kbit/s, or 1,000 at 1 Mbit/s, gave no job in 420 s.

**Cause.** Seven lists shared the link, and each download was discarded at a timeout of at most 60 s. An HTTP/2 ping, whose answer waits behind the list, could also close the connection.

**Fix.** A search's call times out only if its seat has sent under 4 KiB in that time. A download that broke is repeated alone. A connection closes after 20 s without a byte, instead of an unanswered ping. Those searches take 161 and 189 s.

**Test.** `TestSearchFinishesOnASlowLink`.

**Cost.** A seat ends a response after 60 s, so one list alone must still fit the link in that time: about 300 jobs at 128 kbit/s. A seat that trickles can delay an incomplete list, but not a complete one, until the context ends.
