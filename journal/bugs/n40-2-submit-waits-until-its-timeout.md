# N40-2: `Submit` waited for another call's poll until its own timeout

State: fixed

Found by a model that wrote none of the code. Behind a call with a user's kernel, 18 of 18 calls with a built-in kernel were refused at round trips of 0.3 to 1 s. N37-3's fix caused it.

**Cause.** The wait for the previous call could use the whole timeout.

**Fix.** It ends after half of it, like the wait for amendments. On real processes none of those calls is refused.

**Test.** `TestSubmitWaitsForAnEarlierCallForHalfOfItsTimeout`.

**Cost.** A call with a short timeout can overtake an earlier one with a longer timeout.
