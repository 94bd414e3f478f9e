# Upload overlapped with ordering

## Problem

A device uploads only after its ack, so the upload and the first pass through the log add up.

## The experiment

[`patches/upload-overlap.patch`](patches/upload-overlap.patch) applies to commit `f938251`.

- The policy starts its search for a relay at a hash of the device's name, so that the relay rarely changes.
- With each request, the device uploads to the relay of its last ack. If the new ack names another, it
  cancels and uploads again.
- A worker receives such an input before its task, and forwards it once the task arrives.

The commands and the machine are those of [relay-or-direct.md](relay-or-direct.md), alternately, three times
each. The runs without the patch shared the machine with one more cluster, which favors the patch. Cells are
the median `added_ms`, from the best run to the worst.

| Uplink | Upload | 4 KB | 200 KB | 800 KB | 5 MB |
|---|---|---|---|---|---|
| No limit | After the ack | 22–31 | 25–32 | 32–38 | 56–65 |
| | Overlapped | 21–22 | 23–25 | 27–29 | 47–51 |
| 100 Mbit/s | After the ack | 30–37 | 45–48 | 93–99 | 433–443 |
| | Overlapped | 32–37 | 30–36 | 76–79 | 420–422 |
| 10 Mbit/s | After the ack | 27–37 | 187–193 | 677–680 | 4,036–4,051 |
| | Overlapped | 29–36 | 171–174 | 653–657 | 4,022–4,027 |

The gain is at most the time to the ack: 10 to 25 ms on a limited link. For small inputs, which decide the
`peak` profile, it is within the noise. It would grow with the round trip between the seats, which is nearly 0 here.

## Costs

| Cost | Finding |
|---|---|
| Placement | With 2 slots a worker (`scripts/measure-uplink 1000 200000 10 30 300 --slots 2`), 6 to 50 of 300 jobs got another relay and uploaded twice. Transfers a job rose from 3.20 to 3.22–3.35, and the median went from 33–34 to 30–33 ms. Without contention no upload was wasted. |
| Refusals | Not measured. Each refused job has sent its input, or 500 ms of it, when the system is overloaded. |
| Memory | Not measured. Before its task a worker knows no device key, so it must give up to 16 MiB to any sender. A bound on that memory is one that a liar can fill, which removes the gain under attack. |
| Cold devices | No gain: a new client has no proven relay. |

## Choice

Upload after the ack. The overlap does nothing for small inputs, and under contention it adds transfers. It
is worth another look if the ack takes much longer than a typical upload, as with seats far apart.

[Early starts](early-start.md) later reversed this choice, by overlapping the run too.
