# Floods of junk

**Problem.** Under the lab's `flood`, two liars kept 54 MiB/s of junk in the log. Each honest seat's disk grew by 16 to
45 MB/s, and a profile showed 40% of its CPU in the signatures of junk. No promise broke, but on 8 shared cores the log
nearly stopped.

**Wrong guess.** We expected the scheduler's entry budget and consensus's byte rate to cover this together. They do not
meet: the budget stops the scheduler from looking at entries, but the bytes still cross the network and the WAL, and
the byte rate must be high enough for an honest seat at the ceiling.

**Options.**

| Option | Verdict |
|---|---|
| Lower every author's byte rate | Caps the honest ceiling too. |
| Count every entry without effect as waste | A device can send one request to all seven seats, and would make honest seats look wasteful. |
| Restrict an author for what no honest seat does | Chosen. |

Two things qualify: any junk, and more than 4 MiB/s of payload beyond the author's budget. An honest seat stops when it
sees its budget spent, so only its blocks in flight are deferred. A restricted author gets a 32nd of its byte rate and
is linked only when a quorum needs it, for 20 s, doubling each time. A request of a device that was never enrolled now
counts as junk, and a block holds at most 2,048 requests instead of 8,192, which bounds how long one block can delay a
commit.

**Result.** At 900 jobs/s on one crowded machine, one run each: junk blocks fell from 827 to 113 in 25 s, and the seats'
CPU from 10.3 to 5.9 cores. On separate machines the seats' CPU fell from 17.5 to 11.0 cores, and the main number from
1,014 to 728 ms (`separate-machines.md`).

**What remains.** A liar that stays inside its budget with duplicates can still add several MB/s. A colluder that keeps
linking a restricted author's blocks makes honest seats fetch them, since a peer is never delayed for what it links. The
lab tries neither.
