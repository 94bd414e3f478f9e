# Z2: An unanswered head poll renumbered a job in vain

State: fixed

Found by a developer's run of the tests.

- **Symptom.** `TestRestartedGatewayFindsItsHeadsOnASlowLink` failed in 2 to 3% of its runs. Its 40 jobs were renumbered 42 to 99 times, against a limit of 79.
- **Cause.** On a full link, a poll could time out without any answer. The device then advanced by one ID and fetched the next conflict's proof, which kept the link full. This is the rest of [N23-5](n23-5-restarted-gateway-stalls.md).
- **Fix.** Such a poll is repeated with 6 s and then 12 s, before the device advances by one ID. In 624 runs there were 40 or 41 renumberings.
- **Test.** The same test, whose limit is now 44.
- **Cost.** If seats prove a conflict but none answers a head poll, each step takes 21 s instead of 3 s.
