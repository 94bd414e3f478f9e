# Why the issues of queues and admission remain

Each has a test that is expected to fail, unless its row says otherwise.

| ID | What passes | What remains, and why |
|---|---|---|
| K7 | Devices on one link (`TestManyClientsOnOneLinkFailNoAcceptedJob`), and 21 random scenarios on links that are 85 to 90% busy | **A first burst at four slots for each core.** Jobs are accepted before any run has shown that it takes five times its cost, so a second wave ends after 22 to 25 s. With runs that slow, 13 of 170 jobs failed on real processes, against 27 before [the bound on a backlog](../backlog-bound.md), all acked in the first 4 s. To forbid a queue on an unmeasured worker would refuse every healthy fleet's first burst. **A burst of 45 times the links' rate** last failed [1 of 2,000](../link-queues.md#a-burst-far-beyond-the-links), and has no test. |
| K8 | Floods of the slots, also on shared cores | A flood of seats that then slow down fourfold. Its queue is already in consensus, which has no shares. |
| K14 | Restored and copied directories | The seats have pruned the first run, so only an archive could show it. |
| K15, N48-4 | Every slow uplink through a relay | Without one the deadline starts at the ack, before the upload. |
| K16 | Each owner's limit at a link (`TestLinkIsFullOnlyForTheOwnerBeyondItsShare`) | No transfer preempts another. On real processes with links of 100 Mbit/s, two floods failed no job, but the honest p99 was 2.7 and 4.0 s, and relays refused 2 and 38 times. Only the lab's `flood_links` shows it. |
| T3 | Owners within their shares, through relays | An owner beyond its share has no priority over a flood that is also beyond its own. That is what a share means. |
| Y6 | Jobs through relays | Without one, the log cannot tell slow ordering from slow runs. |
| F1 | Jobs through relays | Without one, a lag of over 5 s cannot be told from withholding. |
| F2 | Owners within their shares | By design: slow is not dishonest, so a share falls only over minutes. |
| N15-5 | Through relays, none of 1,579 jobs of 8 s failed in the simulator at 84% of five owners' slots | In the model of the fallback about one in 2,000 does. There is time for one replacement, which must find a slot. |
| N56-3 | Through a relay, a refused long job gets no short one refused (`TestRefusedLongJobGetsNoShortJobRefused`) | On one slot a single run fills an owner's room in the log. More room failed accepted jobs. |
| SP1, SP2 | The same attacks through relays | The fallback is kept simple rather than fast. The former limits needed the estimates that [counters](../counters.md) replaced. |
| SP3 | From 2 s after the start | A fleet that small may be one machine, and accepted jobs failed without its first window. |
| RP1, RP2 | No job fails, and the delay stays below a few input timeouts | A relay has one estimate for all owners. One for each would get a fifth of the samples, and was not tried. |

Z1 and N15-4 are fixed, and T4's limit went with its mechanism.
