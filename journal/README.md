# Journal

One entry for each key decision: the problem, the options with their numbers, the wrong guesses and the choice. An entry
describes the code when it was written; [`docs/`](../docs) describes the present. [`patches/`](patches) holds rejected
options that were built, and scripts for measurements. [The bug index](bugs/README.md) lists one entry for each bug.

| Entry | Subject |
|---|---|
| **Design** | |
| [architecture](architecture.md) | The main decisions, made before any code ran. |
| [formats](formats.md) | One description for a layout's encoder and decoder, and who builds evidence. |
| [worker-votes](worker-votes.md) | Votes under delegated keys, and the other changes of the certificate's format. |
| [revocation](revocation.md) | Revoking a worker or device while its owner's seat is down. |
| [fallback](fallback.md) | What the seats no longer do for a job, the budget of a job without a relay, and how a seat confirms and steers its relays' jobs. |
| [relays](relays.md) | Taking the owner's seat off a job's path. |
| [counters](counters.md) | Replacing the log's estimates with a window, pending runs and counts of missed votes. |
| [relay-hedging](relay-hedging.md) | Hedges, delays and refusals at the relay; a seventh of the port and the hard cases on that path. |
| [busy-device](busy-device.md) | One device over several relays, and the requests that wait in the log for their predecessors. |
| [worker-loss](worker-loss.md) | What a silent relay or replica costs, a power cut at full size, and a cold start. |
| [whole-port](whole-port.md) | The relay path on 247 machines: a collapse and its causes, a cheaper stand-in, and where the time goes. |
| [limits](limits.md) | Harder conditions, a power loss, 1,000 workers and real kernels on separate machines: what gives first. |
| [device-to-relay](device-to-relay.md) | Flow control without an estimate of the uplink, and telling a stopped relay from a slow link. |
| [epochs](epochs.md) | Changing keys, members and rules while the log runs. |
| [upgrade](upgrade.md) | Changing the rules without a second signature for any height, and the live upgrade from 392890d. |
| [rule-transcripts](rule-transcripts.md) | Finding state that no snapshot holds, and changes that need a new rules version. |
| [failure-labels](failure-labels.md) | Naming the cause of a failure without a new certificate format. |
| **Consensus** | |
| [block-availability](block-availability.md) | Bounding memory without discarding what progress needs. |
| [simulated-limits](simulated-limits.md) | Making random runs reach the limits, and what they found. |
| [flat-tail](flat-tail.md) | What each mechanism gains for the commit tail with two faulty seats. |
| [round-trips](round-trips.md) | Why timeouts follow from echoed timestamps, and what two liars can still cost at a distance. |
| [direct-certification](direct-certification.md) | A certificate from five seats' endorsements, beside the log: its model, its gains, and when it costs too much. |
| [direct-review](direct-review.md) | An independent review of direct certificates and busy devices: its method and findings. |
| [second-pass](second-pass.md) | From the votes to the proof: a commit after two message delays, and signatures straight to distant relays. |
| [leaders-per-round](leaders-per-round.md) | The number of leaders, demoting late ones, and the minimum round time. |
| [round-pacing](round-pacing.md) | The CPU cost of rounds against their latency. |
| [junk-floods](junk-floods.md) | Restricting a seat that fills its blocks with junk, and what the end of a restriction costs. |
| [engine-latency](engine-latency.md) | Where an ordered request's time goes. |
| [idle-cluster](idle-cluster.md) | The wake-ups of seats and workers without jobs. |
| [checkpoint-signatures](checkpoint-signatures.md) | Sending them at once, against carrying them in blocks. |
| [checkpoints-and-snapshots](checkpoints-and-snapshots.md) | Catching up without losing a height that only a device has seen. |
| [signature-speed](signature-speed.md) | Device signatures with AVX-512 IFMA: built, measured, not kept. |
| [shared-checks](shared-checks.md) | Three seats check a device signature for all seven. |
| [cpu-overload](cpu-overload.md) | Why the relay path collapsed when cores were short, and the window, timeouts and challenges that keep it stable. |
| [seat-cpu](seat-cpu.md) | Where a relayed job's CPU time goes, and the tables that halve a signature check. |
| [data-path-cpu](data-path-cpu.md) | The CPU time of a job of real size against the floor, and why messages rather than bytes set it. |
| [slow-fifth-seat](slow-fifth-seat.md) | Why one slow seat paced the log once two liars were restricted, and how those now stand in for it. |
| [transport](transport.md) | Noticing a silent partition, and its end. |
| **Storage** | |
| [wal](wal.md) | Cheap syncs, and telling a torn tail from corruption. |
| [snapshot-stall](snapshot-stall.md) | How long a snapshot delays commits and syncs. |
| [ledger-storage](ledger-storage.md) | Chunks, compression and repair. |
| [ledger-index](ledger-index.md) | Batched postings under hashed terms. |
| [backfill](backfill.md) | What lying peers can cost a seat that fills its gaps; opening the index on a full disk. |
| **Scheduling** | |
| [hedging](hedging.md) | When to add replicas, and how the log learns which owners to avoid. |
| [placement](placement.md) | The default policy against the alternatives. |
| [stale-load](stale-load.md) | Balancing workers from an old view, and the other causes of the attacked tail. |
| [job-groups](job-groups.md) | Giving consecutive jobs the same workers, to share wake-ups. |
| [early-start](early-start.md) | Running a job while its request is being ordered. |
| [shares](shares.md) | Replacing learned rates by agreed shares, measured speed and one score. |
| [delivered-work](delivered-work.md) | Telling a slow owner from a dishonest one, returning after an absence, and shares in an overload. |
| [admission](admission.md) | Bounding open work without refusing the busiest honest owner. |
| [background-runs](background-runs.md) | Late inputs, pulses and ramps: work that gives way to honest jobs. |
| [backlog-bound](backlog-bound.md) | Throughput at three times the slots, and why workers refuse a run that would delay others. |
| [job-path-size](job-path-size.md) | What the lines of the job's path are for. |
| [overload](overload.md) | Leveling off instead of collapsing above the seats' capacity. |
| **Workers and devices** | |
| [kernels](kernels.md) | Deterministic work that takes a stated time. |
| [kernel-abstention](kernel-abstention.md) | Rejecting what a kernel cannot judge, and keeping builds in agreement. |
| [cold-chain-grammar](cold-chain-grammar.md) | Replacing the word lists of `cold-chain` with a closed grammar and parameters. |
| [fix-costs](fix-costs.md) | What the fixes since adaefac2 cost together. |
| [cold-chain-known-truth](cold-chain-known-truth.md) | Ignoring a part of a log only if its table accounts for it, with counts on logs whose truth is known. |
| [cold-chain-gate](cold-chain-gate.md) | The suspect logs that `cold-chain` still reads. |
| [cold-chain-accounting](cold-chain-accounting.md) | Accounting for every row and cell of a temperature log. |
| [user-kernels](user-kernels.md) | Running users' programs, and keeping their faults from other jobs. |
| [one-answer](one-answer.md) | Comparing CPU classes, blaming a kernel despite liars, exact ONNX graphs, and the pool of processes. |
| [model-releases](model-releases.md) | Approvals in the log instead of amendments, the default version, and taking a large output into the log once. |
| [input-transfers](input-transfers.md) | The cost and roofline of a transfer, slow uplinks and re-offers. |
| [relay-or-direct](relay-or-direct.md) | Uploading through a relay, against uploading to every replica. |
| [link-queues](link-queues.md) | Replies that know their links and pauses, five candidates, saturated links, and the data path's CPU. |
| [bytes-in-flight](bytes-in-flight.md) | Placing and admitting by the load of links. |
| [forwarding](forwarding.md) | Passing an input through its replicas, and what a forwarder can do. |
| [home-worker](home-worker.md) | Uploading at once to a home, within a credit. |
| [upload-overlap](upload-overlap.md) | Uploading during ordering, against uploading after the ack. |
| [worker-wake-ups](worker-wake-ups.md) | The context switches of mostly idle workers. |
| [kept-inputs](kept-inputs.md) | Keeping photos for claims, without a disk on a job's path. |
| [device-api](device-api.md) | One stream of canonical batches instead of a call for each job. |
| [clients](clients.md) | A third verifier from the specification alone, its Ed25519 rule, and stale certificates. |
| [scoped-readers](scoped-readers.md) | A reader's scope without new replicated state, and what an excluded job must not reveal. |
| [feed](feed.md) | Streaming results so that two lying seats can drop none. |
| [denials](denials.md) | When a read may say that something is absent, and the memory of a search. |
| [device-connections](device-connections.md) | The cost of many open connections, and of cold ones. |
| [connection-limits](connection-limits.md) | One bound on what anonymous clients hold, and which connection to evict. |
| [sdk-failover](sdk-failover.md) | Failing over fast without multiplying the load. |
| [sdk-fallback](sdk-fallback.md) | A few rules for a device without a relay, measured against a cluster of 392890d. |
| [device-memory](device-memory.md) | The memory of 100,000 devices at seats and workers, and a device's CPU time for a job. |
| [one-sender](one-sender.md) | One process sends a directory's jobs, and a nonce finds a job that a copy has run. |
| [sdk-outbox](sdk-outbox.md) | One device directory shared by many processes, and the inputs of failed jobs. |
| [pacing](pacing.md) | Starting a deadline only when the input can meet it, timeouts at a long round trip, and uploads on a congested link. |
| [monitoring](monitoring.md) | Metrics without a cost on the hot path. |
| [job-tracing](job-tracing.md) | Sampled traces without a context, the lab's phases across clocks, and a timeline in wall time. |
| **Measurements and checks** | |
| [where-the-time-goes](where-the-time-goes.md) | The whole port on 247 machines beside its floor: phases, machine time, and why the last were last. |
| [baseline](baseline.md) | The commit that later versions are compared with. |
| [port-baseline](port-baseline.md) | Measuring with real inputs and a client for each device, the floor, and the first figures. |
| [figures-before-relays](figures-before-relays.md) | A seventh of the port, other loads and scheduling, while the seats carried each job. |
| [first-release-figures](first-release-figures.md) | The peak, the ceiling, consensus alone and the footprint at f4794be. |
| [peak-latency](peak-latency.md) | The peak on one machine: the roofline, and what each change gained. |
| [lab](lab.md) | The load generator and the checker. |
| [lab-at-full-size](lab-at-full-size.md) | Starting 240 machines together, a floor that avoids slow workers, and attackers that react. |
| [attack-tail](attack-tail.md) | What causes the tail under the generated attack: its onset, missed early starts and full links. |
| [relay-attacks](relay-attacks.md) | Dishonest replicas, relays and carriers in the lab, and what each costs honest jobs. |
| [attacks](attacks.md) | How the Byzantine behaviors are built, and what they cost. |
| [scenario-matrix](scenario-matrix.md) | The results of the full-size fault scenarios. |
| [separate-machines](separate-machines.md) | Power loss, partitions and speed with a machine for each seat. |
| [promise-check](promise-check.md) | The independent check of the promises. |
| [relay-promise-check](relay-promise-check.md) | The same check of the relay path, and of the tests that it changed. |
| [release-promise-check](release-promise-check.md) | The same check of direct certificates, the gateway and the feed, with power losses. |
| [changed-tests](changed-tests.md) | Whether eight changes left the tests as strict as before. |
| [whole-path-simulator](whole-path-simulator.md) | Devices, relays and workers in the simulator, and the bugs that it found. |
| [relay-review](relay-review.md) | What a review of the votes that workers sign, and of relays, found. |
| [gateway](gateway.md) | One run for each key on the public SDK, and a gateway's rate, latency and memory. |
| [deployment](deployment.md) | The image, the Kubernetes manifests, and which linked files and modes are accepted. |
| [command-timing](command-timing.md) | Each command's time on a small ledger and on 10 million jobs. |
