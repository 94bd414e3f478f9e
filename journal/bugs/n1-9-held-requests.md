# N1-9: a faulty entry seat logged refused requests after their device had left

State: within the promises; the code is unchanged

Found by a model that wrote none of the code. A device reached only a faulty seat, and `submit` exited 75. That seat then proposed the eight requests. Nobody uploaded their inputs,
so `submit --resume` reported each as `input_unavailable`.

**Cause.** A submission's signature does not expire.

**Why the promises allow it.** These sentences of [the guarantees](../../docs/guarantees.md) were already in 06d8b20:

- "A refused request may still enter the log." An honest seat does the same, if it loses its quorum with the request in a block.
- Two Byzantine owners cannot fail a job, given "a device that stays connected and can upload the input". This one had left.
- `--resume` finishes a job without making a second. It did: each job had one ID and one certified outcome, which was true. The inputs stay in `failed/`, and `outbox retry` runs them.

**Why an expiry would not remove it.** The seat needs only to propose after the device's last chance to upload, and a device may be killed just after sending. An expiry would only shorten that window.
It would also need a new signed layout, and a log time that a device learns from several seats before its first request.

**What remains.** Such jobs count as their owner's jobs without input. If they fill half of its reserve, that owner is penalized for a minute, as it is when its devices
lose power after their acks. The tester saw that once, with jobs of 2 s. Exempting requests that entered at another seat would let two colluding owners flood for free.
