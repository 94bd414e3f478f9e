# Attacking relayed jobs

## Problem

The lab forged, delayed and withheld votes inside a seat. A relayed vote never passes one, so the first comparison of [relays](relays.md) was flattered,
and nothing attacked offers, replies or carriers. [The behaviors](../docs/byzantine-behaviors.md) now act there too.

## Decisions

| Question | Choice | Instead of |
|---|---|---|
| Where does the lab enter a worker? | One filter each for sent and received peer messages, one for deliveries, and the relay's policy | Hooks inside the relay: it was rewritten in the same hour, and the filters stayed. |
| Who decides about a relayed vote? | The liar's seat, over a connection of the lab's own | Each worker: the reacting attackers need the log, and one count of the owner's misses. The vote pays a round trip to the seat, and leaves unchanged while that is down. |
| How does a relay steer? | By its policy, before the offers | Editing the batch: each released honest replica would cost credit, and the attack would stop itself. |
| How does the generated attack grow? | `delay_output` overstates waits on half of the jobs | A new name, which earlier builds cannot read. `faults.json` is unchanged. |
| How is unlogged work found? | Honest workers' completed cost against the ledger's runs | Reading the credit's own accounts, which would trust the code under test. |

## What each behavior costs

Honest added p99 in ms, for seeds 4 and 5, at e1c3c9f1. `peak` at 300 jobs/s for 12 s, 21 workers of 24 slots, shares 4,1,1,1,1,1,1, on four cores of a machine that others also loaded.
Differences below about 80 ms are noise there, and a run of 12 s gives an attack's onset a twelfth of the jobs. Every job was certified, and no promise was broken.

| Behavior | p99 | Worst job | Why |
|---|---|---|---|
| None | 130, 56 | 199, 80 | |
| The generated attack | 136, 116 | 437, 310 | A forger is out at once. |
| `forge_output` | 158, 117 | 286, 303 | |
| **`withhold_costly`** | **603, 920** | 2,765, 2,295 | The liars keep half of their use, and each miss repeats a long run. |
| `withhold_output` | 337, 310 | 700, 1,281 | |
| `withhold_unless_spare` | 357, 368 | 1,050, 1,136 | It keeps twice the use of `withhold_output`. |
| `withhold_cautiously` | 118, 117 | 1,696, 1,687 | It affords under 1% of the jobs. |
| `falsify_replies` | 208, 221 | 298, 423 | |
| `delay_output`; `overstate_waits` | 142, 138; 140, 105 | 293; 455 at most | |
| `delay_replies`; `report_idle`; `report_busy` | 100, 156; 91, 138; 118, 144 | 313 at most | |
| `steal_runs`; `abandon_offers` | 137, 135; 173, 188 | 269 at most | |
| `name_unasked_workers`; `flood_hedges` | 97, 109; 139, 158 | 224 at most | |
| The busiest owner's seat isolated for 8 s | 97, 127 | 177, 220 | |
| The same, with `hold_batches` and `replay_batches` | 118, 551 | 209, 1,420 | In the three slow runs, most of the slowest jobs waited at one honest worker of another owner. That was not traced. |
| The same, with `ignore_relays` and `lie_to_device` | 676, 671 | 1,754, 1,563 | One run at 5d248672 had 237, from 400 ms of ordering at the onset. |
| `flood`; `flood_with_inputs` | 810, 1,966; 937, 960 | 2,577; 1,802 at most | The attackers share the four cores. `flood` had 887 at 392890d, and here 0 and 244 honest refusals. |

With `port` at 60 jobs/s and 5 slots, the p99 without faults was 186 and 204. It was 324 and 311 under the generated attack, 273 and 255 with `withhold_input`,
245 and 264 with `corrupt_input`, 309 and 223 with `trickle_input`, and 187 and 155 with `falsify_receipts`.

## What the attacks found

| Fault | Before | After its fix |
|---|---|---|
| Two owners' Busy replies made a job queue, and a claimed wait was neither hedged nor measured | `overstate_waits`: 967 and 1,658 | 113 to 140 |
| A carrier that acked and dropped votes kept its relay for a second | 787 | 149, and the row above |
| Relays bound a forger until the next view, and replaced its runs only after they ended | First second: 750 to 935. At 392890d no job took over 343 | No job over 437 |

`withhold_costly` is open. A miss counts for at most 500 ms among about twenty timely runs, whatever it cost the job. [Counters](counters.md) later weighed it by its cost.

## A relay's death

`relay-death` ran only at 400 jobs/s, with 300 clients and 28 slots. No job failed. The interrupted jobs' p99 was 749 and 292 ms, against targets of 355 and 366.
Less the part of a run that died with the relay, it was 236 and 197. So the move is fast enough, but the relay is also a replica, and only a spare run would hide its loss.

In a third run the killed worker had no device, which now fails the case. That owner's workers had 15, 955 and 1,153 of its runs, although devices choose at random.
The likely cause is that a relay which is slow in the warm-up sends all its devices away, and nothing sends them back.

## Wrong guesses

- Late replies were expected to raise the relay's timeout without bound. They cost nothing that these runs could show.
- A shared client was taken to spread over its owner's relays. It uses one, so a kill often missed it.
