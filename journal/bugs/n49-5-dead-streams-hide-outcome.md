# N49-5: An outcome never arrived if the client's streams to all seats had died silently

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A device with streams to all seven seats got a new IP address after its ack. `submit` waited until its timeout, although the job was certified.
- **Cause.** A seat answers a collection only when the job ends, and only unanswered submissions made the client replace a connection. It kept asking on dead streams until TCP gave up.
- **Fix.** A job that is overdue by 8 s replaces the stream of the seat that it asks next, if that has waited as long for a frame. A frame in transit and the verification of an answer do not count as waiting, so a slow link keeps its stream. The finder's commands end 9 to 10 s after the fault.
- **Test.** `TestOutcomeArrivesAlthoughAllStreamsDieSilently`.
- **Cost.** While jobs are that overdue, a quiet stream reconnects at most every 8 s, and repeats its collections.
