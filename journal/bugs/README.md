# Bugs

One entry for each bug, with those that are not wholly fixed first. [The README](../../README.md#known-issues) tells users what to do about those, and [one table](queues-and-admission.md) says why those of queues and admission remain.
An ID that starts with N, or with two letters, names a find of a later test, by a model that wrote none of the code. An entry without an ID began as a lead from reading the code.

| ID | Bug | State |
|---|---|---|
| FO4 | [A relay drops an acked job's input 40 s into an outage](fo4-outage-drops-acked-input.md) | open |
| FO5 | [A job with only held runs enters the log with one copy of its input](fo5-held-runs-leave-one-copy.md) | open |
| HI1 | [An outage of the quorum fails jobs whose slow upload has just ended](hi1-outage-drops-submitted-input.md) | open |
| LI1 | [An honest owner that was late once stays suspect](li1-missed-shadows-keep-owner-suspect.md) | open |
| LI2 | [After an outage, the devices' redials stall the log](li2-redials-stall-the-log.md) | open |
| LI3 | [Short input memory fails accepted long jobs](li3-short-input-memory-fails-jobs.md) | open |
| LI4 | [An honest owner whose workers are slow for 5 s is penalized](li4-slow-workers-penalize-owner.md) | open |
| OP8 | [The upgrade's steps fail accepted jobs of 8 s](op8-upgrade-fails-long-jobs.md) | open |
| OP9-stopped | [A consortium that has lost all snapshots of its epoch cannot continue](op9-old-binary-after-the-switch.md#a-consortium-that-has-already-stopped) | open |
| PC3 | [Equal MQTT messages under one packet ID were one job](pc3-reused-packet-id.md) | partly fixed |
| PG3 | [A timeline called a healthy worker overdue](pg3-healthy-worker-called-overdue.md) | partly fixed |
| SD4 | [A slow upload that ends while all seats are down fails](sd4-upload-ends-while-seats-are-down.md) | partly fixed |
| TA1 | [A replaced owner's last certificate never reached its device](ta1-replaced-owner-loses-last-certificate.md) | partly fixed |
| TA3 | [A job with a large output could not be read on a slow link](ta3-large-output-unreadable-on-a-slow-link.md) | partly fixed |
| TD7 | [cold-chain: ordinary notes were rejected even with all four parameters](td7-ordinary-notes.md) | partly fixed |
| TD9 | [cold-chain reads some misleading logs at face value](td9-face-value.md) | open |
| TF2 | [One stale seat decided where `--cursor latest` started](tf2-stale-seat-decides-latest-cursor.md) | partly fixed |
| TH5 | [Intact plates on a dark background became unreadable](th5-rounded-plate-unreadable.md) | open for small bolts |
| TI7 | [One stalled device held all input memory](ti7-stalled-device-holds-memory.md) | partly fixed |
| TK6 | [A stopped worker's offer keeps a version the default](op4-new-workers-withdraw-kernels.md#te1-to-te3-faults-of-the-first-fix) | within the promises; the code is unchanged |
| TL1 | [A gateway failed a used device's first job as "may have run", although it never ran](tl1-first-job-falsely-uncertain.md) | partly fixed |
| TM1 to TM4 | [Some intact JPEGs and ordinary ONNX jobs are rejected](tm1-valid-images-rejected.md) | open |
| TN1 | [One stalled kernel still stops a healthy kernel's jobs](ti7-stalled-device-holds-memory.md) | open |
| TN2 | [An aborted overwrite that the gateway had seen is certified](us2-aborted-jpeg-is-certified.md) | open |
| TN3 | [At a long round trip, a large input never fell back](tj3-outage-sends-slow-uploads-to-seats.md) | partly fixed |
| TN4 | [cold-chain takes "No." after UTC for a denial of UTC](tn4-utc-note-rejected.md) | open |
| US2 | [An aborted upload of a JPEG was certified](us2-aborted-jpeg-is-certified.md) | partly fixed |
| C6-isolated | [A seat that missed a revocation accepts the revoked key](c6-isolated-seat-accepts-revoked-key.md) | open |
| F1 | [A seat that applies the log seconds late is called suspect](../delivered-work.md#what-remains) | open |
| F2 | [Withholders that flood later can get an owner beyond its share refused](../delivered-work.md#a-suspect-gives-way-and-only-a-flood-is-penalized) | open |
| W1-clock | [A relay takes the clocks that waited during its pause for current](../whole-path-simulator.md#open-bug) | fixed |
| H1 | [One slow disk among five seats stretched the 30 s bound to 70 s](h1-slow-rounds-slow-the-log-clock.md) | partly fixed |
| K2 | [Five keys of an ended epoch deceived clients, seats and verifiers](k2-retired-keys.md) | partly fixed |
| K3 | [A rotation kept what the leaked key had enrolled](k3-enrollments-of-leaked-key.md) | partly fixed |
| K4 | [A wiped seat stayed stuck after both attackers turned correct, and three wiped seats end the log](k4-stuck-wiped-seat.md) | partly fixed |
| K5 | [In a stall two faulty seats could fill the WAL, and make an isolated seat buffer 1 GiB each](k5-stall-fills-wal.md) | partly fixed |
| K7 | [Accepted jobs failed when many devices shared one link](k7-devices-on-one-link.md) | fixed, except without a relay (K15) |
| K7 | [Accepted jobs failed at four slots for each core](k7-four-slots-for-each-core.md) | partly fixed |
| K7 | [Accepted jobs failed on saturated worker links](k7-saturated-worker-links.md) | partly fixed |
| K8 | [An owner within its share was refused beside others' overload](k8-refused-within-share.md) | partly fixed |
| K10 | [An input that bypassed its relay was not kept, and often not counted](k10-input-bypasses-relay.md) | partly fixed |
| K14 | [A job of a restored or copied directory ran twice](k14-archived-job-runs-twice.md) | partly fixed |
| K15 | [Jobs failed when an uplink slowed down](k15-uplink-slows-down.md) | partly fixed |
| K16 | [A flood of valid large inputs has no bound, and gets honest jobs refused](k16-flood-of-large-inputs.md) | partly fixed |
| K17 | [A spinning kernel oversubscribed the cores, and memory overshoots between samples](k17-spinning-kernel.md) | partly fixed |
| K18 | [Empty connections from a client's address locked that client out](k18-empty-connections.md) | partly fixed |
| K19 | [One replica could change a failure's label](k19-failure-label.md) | partly fixed |
| N1-5 | [After a crash of all seats, four restarted ones could not serve a certified job](n1-5-ack-unreadable-after-crash.md) | partly fixed |
| N1-9 | [A faulty entry seat logged refused requests after their device had left](n1-9-held-requests.md) | within the promises; the code is unchanged |
| N6-10 | [Narrow margins, specks and bolts made plates unreadable](n6-10-margins-and-spots.md) | partly fixed |
| N7-2 | [Jobs that are open when a disk slows down can end after more than 30 s](n7-2-late-outcome-after-slowdown.md) | open |
| N7-4 | [A disk that stalls now and then made outcomes late](n7-4-stalling-disk.md) | partly fixed |
| N10-9 | [A number painted on a corrugated wall was unreadable](n10-9-number-on-stripes.md) | partly fixed |
| N10-10 | [A wall with narrow grooves got no verdict](n10-10-narrow-grooves.md) | partly fixed |
| N12-2 | [An altered archive replaced a seat's valid entries](n12-2-altered-archive.md) | partly fixed |
| N13-3 | [A poll downloads all epoch proofs from each seat](n13-3-poll-downloads-history-from-each-seat.md) | partly fixed |
| N13-12 | [A raised minimum cost failed a job and all its retries](n13-12-raised-minimum-cost.md) | partly fixed |
| N15-2 | [Accepted jobs failed after a hard link to a kernel's files](n15-2-hard-link-fails-jobs.md) | partly fixed |
| N15-5 | [Two owners that never vote failed honest long jobs](n15-5-withheld-long-jobs.md) | partly fixed |
| N27-4 | [`touch` failed open jobs although the vectors took less than 20 s](n27-4-vector-time-bound.md) | open |
| N29-1 | [Above a round trip of 0.5 s, a command used the old minimum cost](n29-1-minimum-cost-at-long-round-trips.md) | open |
| N30-2 | [The lease stalled five connected seats](n30-2-lease-stalls-the-log.md) | partly fixed |
| N30-3 | [A former member's address completes the lease's poll](n30-3-former-member-completes-poll.md) | partly fixed |
| N35-2 | [A new reader waits for every copy of the epoch proofs (also N35-3)](n35-2-reader-waits-for-whole-poll.md) | partly fixed |
| N36-7 | [A stalled sync of an archive seemed to delay a seat's exit](n36-7-stalled-archive-sync-at-exit.md) | within the promises; the code is unchanged |
| N37-1 | [A second lagging seat shortened the wait for the paused honest seats](n37-1-lagging-peer-shortens-wait.md) | partly fixed |
| N40-1 | [Restarts beside two seats that drop packets delay an outcome past 30 s](n40-1-restarts-beside-dropping-seats.md) | partly fixed |
| N40-3 | [A poll stopped redialing before a quorum had answered](n40-3-redials-end-before-a-quorum.md) | partly fixed |
| N48-4 | [Without a relay, a second copy made an upload of 10 to 17 s late](n48-4-second-copy-on-a-full-uplink.md) | partly fixed |
| N49-7 | [A browser cannot connect to a seat](n49-7-browsers-reject-ed25519.md) | open |
| N54-5 | [A copy of an ended job used the uplink during the next job](n54-5-copy-of-an-ended-job-uses-the-uplink.md) | partly fixed |
| N54-6 | [An upload of 13 s on a steady slow link gets a second copy](n54-6-second-copy-on-a-steady-slow-uplink.md) | open |
| N55-3 | [A download that is read steadily below 3 KiB/s can be cut off](n55-3-steady-slow-reader.md) | open |
| N56-3 | [On a small fleet that others flood, one long job gets its owner's other devices refused](n56-3-long-job-on-a-flooded-small-fleet.md) | open |
| O0 | [One lost disk just after the upgrade from f4794be ended the log](o0-disk-loss-after-upgrade.md) | partly fixed |
| R4 | [Two wiped seats do not recover while a third is down](r4-two-wiped-and-one-down.md) | open |
| T3 | [The scheduler's tests had weaker limits with equal shares](t3-limits-with-equal-shares.md) | partly fixed |
| RP1 | [Two owners can triple a relay's input timeout](../relay-promise-check.md#finds) | open |
| RP2 | [Two owners that forward late still get 5% of the jobs together](../relay-promise-check.md#finds) | open |
| SP1 | [Without a relay, the counters miss the former limits under attack](../changed-tests.md#expected-failures) | open |
| SP2 | [The SDK's fallback keeps using a bad own seat](../changed-tests.md#expected-failures) | open |
| SP3 | [A small fleet's first window refuses owners within their shares](../changed-tests.md#expected-failures) | open |
| T8 | [Some tests were likely to fail now and then](t8-flaky-tests.md) | partly fixed |
| T9 | [Jobs without inputs stopped a fleet of slow machines](t9-inputless-jobs-stop-a-slow-fleet.md) | partly fixed |
| Y1-resend | [Replays of many signatures get an owner's resent requests refused](y1-resend-on-new-connection.md) | partly fixed |
| Y6 | [A few undercharged jobs got other owners' jobs refused](y6-undercharged-jobs-and-admission.md) | partly fixed |
| N22-4 | [A measured slowdown never expired](n22-4-stale-slowdown.md) | fixed |
| N42-1 | [Beside a flood, a quiet owner's long jobs were refused](n42-1-quiet-owner-refused.md) | fixed |
| N48-1 | [Slow uploads let admission accept three times what a user's kernel can finish](n48-1-slow-uploads-overfill-kernel.md) | fixed |
| N48-6 | [Owners whose kernel crashes count as capacity, and a flood's accepted jobs fail](n48-6-crashing-kernels-count-as-capacity.md) | fixed |
| Z1 | [One device's backlog of long jobs gets its owner's other devices refused](z1-backlog-refuses-other-device.md) | fixed |
| T4 | [The open work may take three owners 10.5 s instead of 8.5](t4-open-work.md) | its limit is dropped |
| C1 | [A repeated enrollment undid a concurrent revocation](c1-enrollment-undoes-revocation.md) | fixed |
| C2 | [A Java client could not connect](c2-empty-certificate-issuer.md) | fixed |
| C4 | [A subscription got no answer if its seat installed a snapshot](c4-subscription-after-snapshot.md) | fixed |
| C5 | [One device's incomplete messages added 4 GiB to a rival's seat](c5-authenticated-memory.md) | fixed |
| C6 | [A restarted seat served a revoked token](c6-revoked-token-after-restart.md) | fixed |
| C7 | [A revoked key's subscriptions kept blocking its owner](c7-revoked-key-keeps-subscriptions.md) | fixed |
| C8 | [A Collect of a pruned job got no answer](c8-collect-of-pruned-job.md) | fixed |
| C9 | [One lying seat made a client allocate 800 MiB](c9-response-memory.md) | fixed |
| C10 | [A manifest that showed false keys passed `manifest verify --id`](c10-key-case.md) | fixed |
| C11 | [`verify --input ""` exited 0 and checked no input](c11-empty-flag.md) | fixed |
| C12 | [A wrong previous digest on sequence 1 got "the job ID is used"](c12-previous-digest-of-first-request.md) | fixed |
| C13 | [The curl example abandoned a job without a relay](c13-curl-without-relay.md) | fixed |
| C14 | [Three waits exceeded their documented limits](c14-waits-exceed-limits.md) | fixed |
| C15 | [Anonymous streams with nested groups held twice the documented memory](c15-nested-groups.md) | fixed |
| D1 | [Jobs entered the log out of the order of `Start`](d1-order-after-head-sync.md) | fixed |
| D2 | [A lost state file blocked a shared directory for good](d2-permanent-gap.md) | fixed |
| D3 | [After a failed sync, one file ran as two jobs](d3-duplicate-after-failed-sync.md) | fixed |
| D4 | [The SDK still answered `ErrUnauthorized` after the enrollment](d4-stale-unauthorized.md) | fixed |
| D5 | [A stopped process that held the directory's lock failed the others](d5-stopped-process-holds-lock.md) | fixed |
| D6 | [A batch gave up while its jobs were certified](d6-stopped-process-aborts-batch.md) | fixed |
| D7 | [A revocation stored a certified job as failed](d7-revoked-job-stored-as-failed.md) | fixed |
| D8 | [The handle of a refused `Resubmit` ended with an internal error](d8-resubmit-without-last-event.md) | fixed |
| D9 | [A later job set a batch's exit code](d9-batch-exit-code.md) | fixed |
| D10 | [`--timeout` omitted standard input, and a lost result exited 0](d10-standard-streams.md) | fixed |
| D11 | [On a full disk, `submit --resume` reported one job 35,000 times](d11-resume-loop-on-full-disk.md) | fixed |
| D12 | [A full outbox used up the descriptors](d12-descriptor-for-each-job.md) | fixed |
| D20-1 | [A search at a round trip of 2 s was incomplete although all seats had answered](d20-1-search-at-a-long-round-trip.md) | fixed |
| E1 | [A blocked log pipe hung a seat, and servers ignored SIGTERM](e1-blocked-log.md) | fixed |
| E2 | [A closed log pipe killed a seat or worker](e2-closed-log.md) | fixed |
| H2 | [A short loss of quorum failed a gateway's jobs in flight](h2-resend-behind-backlog.md) | fixed |
| H3 | [A certified job ended as archived while seats served it](h3-falsely-archived.md) | fixed |
| H4 | [A seat on an 8 Mbit/s link never completed a snapshot download](h4-snapshot-on-slow-link.md) | fixed |
| H6 | [A relay's crash failed a job of a backlog](h6-relay-crash-fails-backlog.md) | fixed |
| K1 | [Acked entries could have one honest copy, and were lost with that disk](k1-one-honest-copy.md) | fixed |
| K8-stream | [One owner used up the unanswered queries of a shared stream](k8-shared-stream.md) | fixed |
| K9 | [A seat left on f4794be could earn evidence against its owner](k9-old-seat-earns-evidence.md) | fixed |
| K11 | [Cold-chain overlooked units and zones in other words, fault codes and counters](k11-face-value.md) | fixed |
| K12 | [With two seats silent, one that had just caught up delayed acks by up to 1.75 s](k12-caught-up-seat-delays-acks.md) | fixed |
| K13 | [An upgrade with a new kernel revision was untested, and could fail open jobs](k13-upgrade-with-new-workers.md) | fixed |
| K21 | [Two pages contradicted the product, on key files and on failing jobs](k21-key-files-and-failure-alert.md) | fixed |
| K22 | [Refusals at 75% load with three slower owners](k22-refusals-with-slower-owners.md) | fixed |
| L1 | [A read error at a start deleted or overwrote an intact segment](l1-read-error-deletes-segment.md) | fixed |
| L2 | [A prune with a gap called an open job archived](l2-prune-of-open-job-in-gap.md) | fixed |
| L3 | [An interrupted `prune` could not be repeated](l3-repeated-prune.md) | fixed |
| L4 | [`seat init` missed a live log on a slow link](l4-init-misses-live-log.md) | fixed |
| L5 | [A corrupt upgrade marker stopped every start](l5-corrupt-marker-stops-start.md) | fixed |
| L6 | [A recovering seat made its worker drop an open job's only input](l6-snapshot-drops-input.md) | fixed |
| L7 | [One proof of cheating was recorded and counted twice](l7-evidence-recorded-twice.md) | fixed |
| L8 | [`audit evidence` omitted the evidence in a gap, and exited 0](l8-export-omits-evidence.md) | fixed |
| L9 | [`/readyz` was 200 while every job was refused for lack of workers](l9-readiness-without-workers.md) | fixed |
| L10 | [The status counted a dead owner's workers as up](l10-dead-workers-counted.md) | fixed |
| L11 | [`job input` denied an input that waited for the disk](l11-queued-input.md) | fixed |
| L12 | [A recovering seat said "not kept" about a kept input](l12-recovering-seat-denies-input.md) | fixed |
| L14 | [A pause of the hosts failed a correct kernel's jobs as `kernel_timeout`](l14-pause-as-timeout.md) | fixed |
| L15 | [A kernel's children outlived a killed worker](l15-kernel-children.md) | fixed |
| L16 | [A newcomer's worker needed the other owners' seats](l16-newcomer-worker-needs-other-seats.md) | fixed |
| L17 | [Two owners failed large jobs on workers with little input memory](l17-small-input-memory.md) | fixed |
| L18 | [The `list` commands failed after a key rotation](l18-list-after-rotation.md) | fixed |
| L19 | [Cold-chain dropped the readings between two ditto marks](l19-ditto-marks.md) | fixed |
| L20 | [Cold-chain read an unquoted 8,9 as 8](l20-decimal-comma.md) | fixed |
| L21 | [Cold-chain missed a daylight-saving step after a reading on Saturday](l21-daylight-saving-gap.md) | fixed |
| N1-1 | [A seat proposed a forged request that a leaked key had left in the log](n1-1-deferred-forgery-proposed.md) | fixed |
| N1-2 | [One owner could stop all seats with a signed but unstaged upgrade](n1-2-one-owner-enacts-unstaged-rules.md) | fixed |
| N1-3 | [One read error on `signed-epoch` made a seat count as wiped](n1-3-signed-epoch-read-error.md) | fixed |
| N1-4 | [`seat recover` beside a paused seat deleted its `signed-epoch`](n1-4-recover-beside-paused-seat.md) | fixed |
| N1-6 | [Backfill stopped while a peer still held missing heights (also N3-8)](n1-6-backfill-stops.md) | fixed |
| N1-7 | [A seat on a slow link never caught up after a short restart](n1-7-slow-link-catch-up.md) | fixed |
| N1-8 | [A rival put false evidence against an honest owner into the log](n1-8-false-evidence-in-log.md) | fixed |
| N2-1 | [A kill and a prune made the SDK sign acked jobs again, which blocked the directory](n2-1-acked-jobs-signed-again.md) | fixed |
| N2-2 | [A job that never ran ended as archived](n2-2-unauthorized-job-falsely-archived.md) | fixed |
| N2-3 | [A second process restarted a slow upload, and failed its job](n2-3-second-process-restarts-upload.md) | fixed |
| N2-4 | [A job that a second process had logged ran twice after a prune](n2-4-other-process-job-runs-twice.md) | fixed |
| N2-5 | [A short `submit` failed a stopped process's job](n2-5-short-submit-fails-stopped-job.md) | fixed |
| N2-6 | [`--resume` restarted a long upload, and the job failed](n2-6-resume-restarts-upload.md) | fixed |
| N2-7 | [A later job overtook a queued one after `ErrArchived`](n2-7-overtaking-after-archived.md) | fixed |
| N2-8 | [`--job-id` on an old copy stored an archived job as failed](n2-8-archived-job-stored-as-failed.md) | fixed |
| N2-9 | [One read error failed a queued job](n2-9-read-error-fails-job.md) | fixed |
| N2-10 | [`Retry` returned an error, but the job ran](n2-10-failed-retry-runs.md) | fixed |
| N2-11 | [The JavaScript verifier showed different evidence outputs as equal](n2-11-equal-evidence-outputs.md) | fixed |
| N2-12 | [A conflicting `Submit` called a certified job open](n2-12-conflict-reports-open.md) | fixed |
| N2-13 | [Concurrent slow lookups locked an owner's reads out for minutes](n2-13-lookup-debt.md) | fixed |
| N3-1 | [`enroll --replace --create-in` enrolled the revoked key again](n3-1-replace-reuses-key.md) | fixed |
| N3-2 | [`audit certificates --job-id` exported another owner's job](n3-2-export-of-predecessors-job.md) | fixed |
| N3-3 | [`revoke --csv` and `enroll --csv` skipped valid rows, and exited 0](n3-3-csv-skips-rows.md) | fixed |
| N3-4 | [A device did not learn of a raised limit](n3-4-raised-limit-unknown.md) | fixed |
| N3-5 | [Kept inputs outlasted a shortened retention time, and a wrong clock deleted them](n3-5-retention-and-clock.md) | fixed |
| N3-6 | [A large revocation got an honest seat restricted as a flooder](n3-6-bulk-revocation-restricts-seat.md) | fixed |
| N3-7 | [`audit verify` called a running ledger invalid during an amendment](n3-7-audit-during-amendment.md) | fixed |
| N3-9 | [A newcomer's name stayed unknown](n3-9-newcomer-name-unknown.md) | fixed |
| N3-10 | [A wiped newcomer with rotated keys exited](n3-10-wiped-newcomer-exits-after-rotation.md) | fixed |
| N3-11 | [A large manifest ended all amendments after 56](n3-11-amendment-limit.md) | fixed |
| N4-1 | [After an interrupted `--create-in`, `--replace` enrolled a revoked key again](n4-1-interrupted-enroll-marker.md) | fixed |
| N4-2 | [A CSV row with a bare quotation mark was still skipped above the header](n4-2-quote-above-header.md) | fixed |
| N4-3 | [The fix of N3-3 refused a CSV file with a multi-line address](n4-3-multi-line-cell.md) | fixed |
| N4-4 | [A mapped and closed memory file escaped `memory_mib`](n4-4-mapped-memfd.md) | fixed |
| N4-5 | [An export omitted a truncated segment's jobs, and exited 0](n4-5-truncated-export.md) | fixed |
| N4-6 | [`seat recover` hung on a blocked log](n4-6-recover-with-blocked-log.md) | fixed |
| N4-7 | [The fix of S8 let a peer's corrupt copy fail a prune](n4-7-peers-corrupt-copy.md) | fixed |
| N4-8 | [A backfill between `archive` and `prune` failed the prune](n4-8-prune-after-backfill.md) | fixed |
| N4-9 | [A passing read error hid a restored segment](n4-9-restored-segment-hidden.md) | fixed |
| N4-10 | [The fix of V3 took a JSON input for a proof](n4-10-json-input-as-proof.md) | fixed |
| N5-1 | [Restarted seats served no proofs beside a recovering seat](n5-1-no-proofs-beside-recovering-seat.md) | fixed |
| N5-2 | [One device's incomplete TLS messages added 4 GiB to a rival's seat](n5-2-tls-message-memory.md) | fixed |
| N5-3 | [A revoked reader kept downloading, and blocked its owner's other readers](n5-3-slow-input-download.md) | fixed |
| N5-4 | [A revoked key that read slowly kept its owner's subscriptions](n5-4-revoked-slow-subscriber.md) | fixed |
| N6-1 | [One word in a column's name exempted it from the checks](n6-1-quantity-word.md) | fixed |
| N6-2 | [A long column name made cold-chain overrun its cost](n6-2-long-column-name.md) | fixed |
| N6-3 | [Unquoted decimals were read as the next column](n6-3-decimal-comma-series.md) | fixed |
| N6-4 | [A bar across a plate ended the line](n6-4-bar-across-plate.md) | fixed |
| N6-5 | [Events in a status or alarm column were ignored](n6-5-event-in-status-column.md) | fixed |
| N6-6 | ["active" under "Sensor fault" counted as valid](n6-6-status-polarity.md) | fixed |
| N6-7 | [Summary rows were taken for readings](n6-7-summary-rows.md) | fixed |
| N6-8 | [Whole degrees beside small integers were rejected](n6-8-whole-degrees.md) | by design |
| N6-9 | [A thaw of dry ice was taken for a fault code](n6-9-thaw-as-fault-code.md) | fixed |
| N6-11 | [A barcode made a plate unreadable](n6-11-barcode.md) | fixed |
| N6-12 | [The edge of a light shadow made a plate unreadable](n6-12-shadow.md) | fixed |
| N6-13 | [A thin cut in a large image was called undamaged](n6-13-thin-cut.md) | fixed |
| N6-14 | [Dents on a wide wall got no verdict](n6-14-wide-wall.md) | fixed |
| N7-1 | [A few slow syncs advanced the log clock by 10 s, and failed a timely upload](n7-1-clock-advance-fails-uploads.md) | fixed |
| N7-3 | [An outage after slow syncs counted as log time, and expired the open jobs](n7-3-outage-after-slow-rounds.md) | fixed |
| N8-1 | [Queued jobs that never ran ended as archived](n8-1-queued-jobs-falsely-archived.md) | fixed |
| N8-2 | [A new job in a directory of 06d8b20 was signed under a used ID](n8-2-used-id-after-conversion.md) | fixed |
| N8-3 | [A conversion broke a running process of 06d8b20](n8-3-conversion-under-a-running-release.md) | fixed |
| N8-4 | [A process that took over an upload and exited failed the job](n8-4-upload-after-a-takeover.md) | fixed |
| N8-5 | [A stopped lock holder beside a busy process blocked a third](n8-5-stopped-holder-beside-a-busy-process.md) | fixed |
| N8-6 | [A first read failed if the former addresses of moved seats were silent](n8-6-silent-former-address.md) | fixed |
| N9-1 | [`job input` denied an input that its relay was still pulling](n9-1-input-denied-during-pull.md) | fixed |
| N9-2 | [Valid slow runs missed their deadline behind a backlog](n9-2-slow-runs-starved.md) | fixed |
| N9-3 | [A rotation kept a revoked key that the leaked key had enrolled again](n9-3-restored-key-survives-rotation.md) | fixed |
| N10-1 | [The fix of N4-3 let `revoke --csv` skip rows inside an unclosed quotation mark](n10-1-unclosed-quote.md) | fixed |
| N10-2 | [An export from a stopped seat's cut segment omitted jobs, and exited 0](n10-2-stopped-seats-cut-segment.md) | fixed |
| N10-3 | [A plate with a wide separator gave a partial number](n10-3-wide-separator.md) | fixed |
| N10-4 | [Two metadata rows with one label rejected the log](n10-4-repeated-label.md) | fixed |
| N10-5 | [An excursion in a footer was dropped](n10-5-excursion-in-sentence.md) | fixed |
| N10-6 | [The zeros of an absent probe were certified as an excursion](n10-6-stuck-state.md) | fixed |
| N10-7 | [The status `Out of Range` rejected a log with an excursion](n10-7-limit-verdict.md) | by design |
| N10-8 | [Two fault codes were taken for a ramp](n10-8-consecutive-fault-codes.md) | fixed |
| N11-1 | [The changelog misstated when a device directory is converted](n11-1-conversion-time.md) | fixed |
| N12-1 | [A wiped seat backfilled a history that retired keys had forged](n12-1-backfill-of-forged-history.md) | fixed |
| N12-4 | [A stopping seat answered 499 without Retry-After](n12-4-stopping-seat-answers-499.md) | fixed |
| N12-5 | [A replaced owner counted as the third seat for a forged epoch proof](n12-5-former-member-confirms-forgery.md) | fixed |
| N12-6 | [A seat that missed a rotation followed the retired keys](n12-6-seat-follows-retired-keys.md) | fixed |
| N12-8 | [One failed connection made an honest seat's proof invalid](n12-8-honest-proof-called-invalid.md) | fixed |
| N13-1 | [After a second interruption, an upload restarted at a replica and its job failed](n13-1-second-interruption.md) | fixed |
| N13-2 | [One reset failed an upload at 128 kbit/s](n13-2-one-reset-on-a-slow-link.md) | fixed |
| N13-4 | [Processes of one directory all uploaded the same small inputs](n13-4-inline-inputs-of-a-shared-directory.md) | fixed |
| N13-5 | [Resume's observer got no event for a job that had ended](n13-5-resume-without-an-event.md) | fixed |
| N13-6 | [A seat reset a steady download](n13-6-steady-download-is-reset.md) | fixed |
| N13-7 | [--timeout did not limit --create-in, or a write to a pipe](n13-7-timeout-of-local-steps.md) | fixed |
| N13-8 | [In an outage, a job that an amendment allows was a usage error](n13-8-amended-limit-in-an-outage.md) | fixed |
| N13-9 | [Without a relay, an upload of over 8 s failed its job](n13-9-slow-upload-without-a-relay.md) | fixed |
| N13-10 | [Without a relay, a backlog failed although each input fit three times](n13-10-backlog-without-a-relay.md) | fixed |
| N13-11 | [Submit.sh exited without a message](n13-11-silent-curl-example.md) | fixed |
| N14-1 | [Archives that do not overlap could not close a gap](n14-1-consecutive-archives.md) | fixed |
| N14-2 | [The first amendment enacted the drafter's private addresses](n14-2-first-amendment-addresses.md) | fixed |
| N14-3 | [A restore made an archive's last jobs unreadable](n14-3-restored-job.md) | fixed |
| N14-4 | [An audit was complete without the end of its period](n14-4-period-end.md) | fixed |
| N14-5 | [A quarantined segment brought back pruned heights](n14-5-quarantine-undoes-prune.md) | fixed |
| N14-6 | [An interrupted archive failed its audit](n14-6-interrupted-archive.md) | fixed |
| N14-7 | [A running seat exited when its index was deleted](n14-7-deleted-index.md) | fixed |
| N14-8 | [A seat that missed an amendment blamed its peers' builds](n14-8-lagging-seat-blames-peers.md) | fixed |
| N14-9 | [`dev`'s upgrade gave a job a second outcome](n14-9-dev-upgrade-reopens-a-job.md) | fixed |
| N14-10 | [An abandoned rotation of the root key blocked the next rotation](n14-10-abandoned-root-rotation.md) | fixed |
| N14-11 | [Seats with the same segments could not archive at once](n14-11-concurrent-archives.md) | fixed |
| N14-12 | [The upgrade steps stopped devices of f4794be](n14-12-upgrade-step-for-first-devices.md) | fixed |
| N14-13 | [`dev`'s upgrade enacted an epoch a second time](n14-13-dev-upgrade-repeats-an-epoch.md) | fixed |
| N15-1 | [The seccomp filter did not apply to 32-bit system calls](n15-1-32-bit-system-calls.md) | fixed |
| N15-3 | [A small fleet accepted more long jobs than it could finish](n15-3-long-jobs-on-a-small-fleet.md) | fixed |
| N15-4 | [Bursts of long jobs were accepted and failed](n15-4-bursts-of-long-jobs.md) | fixed |
| N15-6 | [A closed memory file with several mappings escaped `memory_mib`](n15-6-memory-file-in-parts.md) | fixed |
| N16-1 | [A capitalized fault passed as a name](n16-1-capitalized-fault.md) | fixed |
| N16-2 | [A faded character on stripes was dropped](n16-2-faded-character-on-stripes.md) | fixed |
| N16-3 | [Two outages hid a daylight-saving step](n16-3-outages-hide-a-clock-step.md) | fixed |
| N16-4 | [A digit made a note about the probe harmless](n16-4-digit-in-a-note.md) | fixed |
| N16-5 | [Fault and status columns escaped their rules](n16-5-fault-columns.md) | fixed |
| N16-6 | [Constant decimals before a setting hid an excursion](n16-6-constant-decimals.md) | fixed |
| N16-7 | [A centered bright area counted as vignetting](n16-7-bright-area.md) | fixed |
| N16-8 | [Unrelated text counted as an adjustment](n16-8-false-adjustment.md) | fixed |
| N16-9 | [A quantity with an unlisted unit was taken for a probe](n16-9-unknown-unit.md) | fixed |
| N16-10 | [Ordinary states counted as sensors or faults](n16-10-ordinary-states.md) | fixed |
| N16-11 | [Ordinary metadata rows were rejected](n16-11-ordinary-metadata.md) | fixed |
| N16-12 | [Whole degrees before a constant were rejected](n16-12-whole-degrees.md) | fixed |
| N17-1 | [A kernel that failed its vectors got wrong outputs certified](n17-1-failed-kernel-runs-again.md) | fixed |
| N17-2 | [A worker that stays down is named as relay](n17-2-absent-relay.md) | fixed |
| N18-1 | [A device directory of dd38bc4 with open jobs was unreadable](n18-1-unreadable-device-directory.md) | fixed |
| N18-2 | [The heartbeat of a process without a network prevented assistance](n18-2-heartbeat-without-a-network.md) | fixed |
| N18-3 | [An archived job ran twice in a running process, or from an old backup](n18-3-archived-job-runs-twice.md) | fixed |
| N18-4 | [Without a relay, a fast link with a long round trip ran one job at a time](n18-4-serial-jobs-without-a-relay.md) | fixed |
| N18-5 | [After an outage, one backlog starved the other devices](n18-5-upload-limit-starves-devices.md) | fixed |
| N19-1 | [`seat recover` reported a recovery that it had not done](n19-1-recover-beside-a-restored-seat.md) | fixed |
| N19-2 | [A prune above a gap split a job](n19-2-prune-above-a-gap.md) | fixed |
| N19-3 | [A start deleted the healthy copy of a failing segment](n19-3-failing-segment-wins.md) | fixed |
| N19-4 | [A worker forgets that the seats have moved](n19-4-worker-forgets-moves.md) | fixed |
| N19-5 | [Commands printed a predecessor's job and key under the newcomer's name](n19-5-predecessor-under-a-new-name.md) | fixed |
| N19-6 | [Job get --seat of a stopped seat exited with 1](n19-6-read-at-a-stopped-seat.md) | fixed |
| N19-7 | [Many commands on one directory abort each other](n19-7-concurrent-commands-abort.md) | fixed |
| N19-8 | [The status page says ready without workers](n19-8-page-without-workers.md) | fixed |
| N19-9 | [Resume returned only 1,024 of the jobs that Start took over](n19-9-resume-drops-handles.md) | fixed |
| N19-10 | [An archive's end separated evidence from its job](n19-10-evidence-split-from-job.md) | fixed |
| N20-2 | [Pruned jobs counted toward a search's limit](n20-2-pruned-jobs-count-toward-limit.md) | fixed |
| N21-1 | [The documented benchmark rejected the generated ledger](n21-1-benchmark-rejects-generated-ledger.md) | fixed |
| N22-1 | [Admission counted slots that cannot run a user's kernel](n22-1-kernel-on-some-workers.md) | fixed |
| N22-2 | [After two amendments, a read at one seat called an honest proof invalid](n22-2-honest-proof-called-invalid.md) | fixed |
| N22-3 | [After a restart of the workers, uploading jobs never got a run again](n22-3-stalled-jobs-without-runs.md) | fixed |
| N22-5 | [A rolling restart of the seats failed jobs of 9 s](n22-5-rolling-restart-under-long-jobs.md) | fixed |
| N22-6 | [`job input` denied an input just after its owner's workers resumed](n22-6-input-denied-after-pause.md) | fixed |
| N23-1 | [Submit.sh failed its acked job if the input's name had brackets or braces](n23-1-curl-expands-input-name.md) | fixed |
| N23-2 | [A long search never finished on a slow link](n23-2-search-on-a-slow-link.md) | fixed |
| N23-3 | [A search gave up long before its timeout](n23-3-search-gives-up-early.md) | fixed |
| N23-4 | [Without a relay, a backlog failed at a long round trip](n23-4-backlog-at-a-long-round-trip.md) | fixed |
| N23-5 | [A restarted gateway on a slow link stalled, and failed accepted jobs](n23-5-restarted-gateway-stalls.md) | fixed |
| N23-6 | [The verifiers differed on integers in a manifest](n23-6-toml-integers.md) | fixed |
| N24-1 | [`systemctl stop` killed a draining worker's kernel processes](n24-1-systemd-stops-kernels.md) | fixed |
| N24-2 | [A kernel's memory counted twice while it started a program](n24-2-shared-memory-counts-twice.md) | fixed |
| N25-1 | [A distant seat still followed the retired keys](n25-1-distant-seat-follows-retired-keys.md) | fixed |
| N25-3 | [A seat followed the retired keys just after a partition](n25-3-healed-seat-follows-retired-keys.md) | fixed |
| N26-1 | [Notes of a failed calibration or a displaced probe were ignored](n26-1-probe-notes.md) | fixed |
| N26-2 | [Scale factors and offsets were ignored](n26-2-scale-factors.md) | fixed |
| N26-3 | [Two sensors were merged](n26-3-merged-sensors.md) | fixed |
| N26-4 | [The status of a stopped logger explained an excursion](n26-4-stopped-logger.md) | fixed |
| N26-5 | [A faded character under a horizontal shadow edge was dropped](n26-5-horizontal-shadow.md) | fixed |
| N26-6 | [Ordinary channel, probe and calibration rows were rejected](n26-6-channel-rows.md) | fixed |
| N26-7 | [People with lowercase or non-Latin names counted as sensors](n26-7-names-of-people.md) | fixed |
| N26-8 | [Applied offsets and intervals counted as adjustments](n26-8-false-adjustments.md) | fixed |
| N26-9 | [Any row with "RTC" made the time zone ambiguous](n26-9-rtc-rows.md) | fixed |
| N26-10 | [Shipment stages beside an abrupt excursion were rejected](n26-10-shipment-stages.md) | fixed |
| N26-11 | [A mission start in UTC counted as a reading](n26-11-trailing-year.md) | fixed |
| N27-1 | [A seat's restart lost the inputs of jobs that had ended while its workers were down](n27-1-pending-ends.md) | fixed |
| N27-2 | [A worker that crashed with its seat stayed the relay](n27-2-relay-down-with-its-seat.md) | fixed |
| N27-3 | [Several kernels on the same few workers failed accepted jobs](n27-3-kernels-share-workers.md) | fixed |
| N27-5 | [A hard link during a worker's first vectors withdrew the kernel](n27-5-link-during-first-test.md) | fixed |
| N28-1 | [The Go verifier took a minute to refuse an oversized file](n28-1-repeated-epoch-proofs-key.md) | fixed |
| N28-2 | [`manifest submit` failed for an amendment that had been enacted](n28-2-concurrent-submit.md) | fixed |
| N28-3 | [A draft escaped its size limit, and unknown keys made it take minutes](n28-3-draft-limit.md) | fixed |
| N28-4 | [The first draft replaced public addresses with a private network's](n28-4-private-network-majority.md) | fixed |
| N28-5 | [The page took a large certificate with sorted keys for the input](n28-5-dropped-certificate.md) | fixed |
| N28-6 | [A large certificate could not be downloaded over HTTP on a slow link](n28-6-slow-certificate-download.md) | fixed |
| N29-2 | [An offline batch with a short timeout queued nothing](n29-2-offline-batch-not-queued.md) | fixed |
| N29-3 | [Calls of `Submit` with the default cost were reordered](n29-3-submit-calls-reordered.md) | fixed |
| N29-4 | [After the round trip grew, a gateway found its heads one at a time](n29-4-head-window-stays-closed.md) | fixed |
| N29-5 | [A process that had lost its link repeated the archived job of a copy](n29-5-job-on-dead-connection-runs-twice.md) | fixed |
| N29-6 | [A link outage made a search give up early](n29-6-search-gives-up-after-outage.md) | fixed |
| N30-1 | [A forged epoch proof preceded those of distant seats](n30-1-forged-proof-precedes-distant-seats.md) | fixed |
| N30-4 | [A fully pruned seat served a restored forgery that contradicts the epoch's proof](n30-4-pruned-seat-serves-forgery.md) | fixed |
| N31-1 | [A stalled job's run behind a crashed seat was not replaced](n31-1-stalled-job-behind-crashed-seat.md) | fixed |
| N31-2 | [A SIGKILL left a truncated kept input under its digest's name](n31-2-truncated-kept-input.md) | fixed |
| N32-1 | [SIGTERM on a worker with unfinished pulls lost inputs](n32-1-drain-drops-pending-ends.md) | fixed |
| N32-2 | [Concurrent `manifest submit` of an upgrade failed although it was enacted](n32-2-concurrent-upgrade-submit.md) | fixed |
| N33-1 | [A reader accepted a forgery although it had received the rotation's proof](n33-1-reader-ignores-received-proof.md) | fixed |
| N33-2 | [An amendment cost 16 to 18 s beside paused seats](n33-2-amendment-beside-paused-seats.md) | fixed |
| N33-3 | [A pause of the honest seats let a returning seat follow the retired keys](n33-3-short-pause-grants-lease.md) | fixed |
| N34-1 | [Interleaved thermometers under `Measured by` are merged](n34-1-interleaved-thermometers.md) | fixed |
| N34-2 | [A logger's start delay counts as a shipment stage](n34-2-start-delay-as-stage.md) | fixed |
| N34-3 | [Clock offsets and probe faults are ignored](n34-3-ignored-clock-offsets-and-faults.md) | fixed |
| N34-4 | [Twice-daily manual logs are rejected on noise alone](n34-4-manual-logs-rejected-on-noise.md) | by design |
| N34-5 | [Summary and reference rows count as adjustments](n34-5-summary-rows-as-adjustments.md) | fixed |
| N34-6 | [Labeled temperatures count as adjustments](n34-6-labeled-temperatures-as-adjustments.md) | by design |
| N34-7 | [Calibration dates with a month's name and probe locations reject a log](n34-7-calibration-dates-and-probe-locations.md) | fixed |
| N34-8 | [A certificate number in a `Calibration` column counts as an adjustment](n34-8-certificate-column-as-adjustment.md) | fixed |
| N34-9 | [Unused channels and padded start times reject a log](n34-9-unused-channel-layouts.md) | by design |
| N41-5 | [A release's queued job with an old capture time ends as inconclusive](n41-5-capture-time-as-queue-time.md) | by design |
| N35-1 | [A seat adopted a forged epoch proof while the honest seats were paused](n35-1-forged-proof-during-a-pause.md) | fixed |
| N36-1 | [An audit's period omitted jobs after a step of the seats' clocks](n36-1-period-after-clock-step.md) | fixed |
| N36-2 | [Altered times shortened an audit's period](n36-2-altered-times-bound-period.md) | fixed |
| N36-3 | [Exports omitted removed records, and exited with 0](n36-3-exports-omit-removed-records.md) | fixed |
| N36-4 | [An altered segment in a shared archive hid the valid copy beside it](n36-4-altered-copy-hides-valid-one.md) | fixed |
| N36-5 | [A kernel's name and version could come to mean other files](n36-5-kernel-version-with-other-files.md) | fixed |
| N36-6 | [An archived job ran twice after a forward step of the seats' clocks](n36-6-clock-step-raises-pruned-age.md) | fixed |
| N37-2 | [On a distant or slow link, the first job after an added kernel version ran the old one](n37-2-first-job-runs-old-kernel-version.md) | fixed |
| N37-2 | [`outbox retry` signed a retired kernel version again](n37-2-retry-of-retired-version.md) | fixed |
| N37-3 | [Calls of `Submit` with a user's kernel were reordered](n37-3-user-kernel-submit-order.md) | fixed |
| N37-4 | [A backlog of small inputs made accepted jobs fail on a slow link](n37-4-small-backlog-on-a-slow-link.md) | fixed |
| N41-4 | [A directory's backlog is slow while acks take over 0.5 s](n41-4-backlog-beside-a-slow-log.md) | fixed |
| N37-5 | [A revoked key's download continued](n37-5-download-outlives-revocation.md) | fixed |
| N37-6 | [A search that skipped over 4,000 pruned jobs was no answer](n37-6-search-of-many-pruned-jobs.md) | fixed |
| N37-7 | [A long `FindJobs` response was cut off after 60 s](n37-7-long-list-on-a-slow-link.md) | fixed |
| N38-1 | [Kernels that shared one owner's worker failed accepted jobs](n38-1-kernels-share-one-worker.md) | fixed |
| N38-2 | [A seat with an empty ledger served a restored forgery that it had refuted](n38-2-empty-ledger-serves-refuted-forgery.md) | fixed |
| N38-3 | [A seat's crash forgot the pending ends that a worker had not pulled yet](n38-3-seat-crash-drops-sent-ends.md) | fixed |
| N38-4 | [The upgrade's steps submitted the amendment with the old binary](n38-4-upgrade-submits-with-old-binary.md) | fixed |
| N39-1 | [A disconnected channel's readings were certified](n39-1-disconnected-channel-certified.md) | fixed |
| N39-2 | [Offsets of the cargo's temperature were ignored](n39-2-cargo-offsets-ignored.md) | fixed |
| N39-3 | [Site names, settings and true excursions were rejected](n39-3-ordinary-rows-rejected.md) | fixed |
| N39-4 | [A pause of 2 s loses the rest of a relay's backlog](n39-4-paused-relay-loses-backlog.md) | fixed |
| N40-2 | [`Submit` waited for another call's poll until its own timeout](n40-2-submit-waits-until-its-timeout.md) | fixed |
| N40-4 | [A batch `submit` polled for each larger file](n40-4-batch-polls-for-each-file.md) | fixed |
| N41-1 | [One silent seat slowed the search for an earlier run](n41-1-search-beside-a-silent-seat.md) | fixed |
| N41-2 | [A retry on a lost state adopted its failed run](n41-2-retry-adopts-its-failed-run.md) | fixed |
| N41-3 | [A job ran twice if a copy had skipped its predecessor](n41-3-successor-runs-twice.md) | fixed |
| N41-6 | [`outbox retry` fetched no amendments](n41-6-retry-fetches-no-amendments.md) | fixed |
| N42-2 | [Mixed costs of a user's kernel on few slots failed accepted jobs](n42-2-mixed-costs-on-few-slots.md) | fixed |
| N43-1 | [A restarted seat aborted a valid key's download](n43-1-catch-up-aborts-download.md) | fixed |
| N43-2 | [A signed number with a false flag was taken for a denied time zone](n43-2-signed-number-denies-zone.md) | fixed |
| N46-1 | [A batch of retries on a lost state adopted failed runs](n46-1-batch-retry-adopts-failed-runs.md) | fixed |
| N46-2 | [The run of a finished successor blocked a device](n46-2-finished-successor-blocks-device.md) | fixed |
| N46-3 | [One `Submit` with a short timeout reordered the other calls](n46-3-short-timeout-reorders-others.md) | fixed |
| N47-1 | [Runs with late inputs delayed other owners' jobs](n47-1-late-inputs-win-every-tie.md) | fixed |
| N48-2 | [Jobs that end sooner than their cost lift slow start, and a later burst fails](n48-2-overstated-costs-lift-slow-start.md) | fixed |
| N48-3 | [A canceled upload still used a slow uplink, and jobs failed](n48-3-canceled-upload-uses-the-uplink.md) | fixed |
| N48-5 | [`job input` denied an input just after its owner's seat resumed](n48-5-input-denied-by-a-lagging-seat.md) | fixed |
| N49-1 | [A batch `submit` gave up while its output was read slowly](n49-1-slow-output-reader.md) | fixed |
| N49-2 | [An interrupted search made a retry adopt its failed run](n49-2-search-overwrites-excluded-range.md) | fixed |
| N49-3 | [A program that ran one job and exited failed the job of an earlier process](n49-3-run-abandons-resumed-upload.md) | fixed |
| N49-4 | [`submit --resume` or `--job-id` failed a stopped process's later job](n49-4-command-fails-later-job.md) | fixed |
| N49-5 | [An outcome never arrived if the client's streams to all seats had died silently](n49-5-dead-streams-hide-outcome.md) | fixed |
| N49-6 | [A seat reset a steady HTTP/2 download](n49-6-ping-behind-a-download.md) | fixed |
| N50-1 | [A newcomer's worker pulled the replaced owner's inputs](n50-1-successor-pulls-inputs.md) | fixed |
| N50-2 | [A subdirectory named `ledger` replaced a shared archive in every audit](n50-2-subdirectory-hides-archive.md) | fixed |
| N50-3 | [`ledger archive` destroyed another consortium's epoch proofs](n50-3-archive-overwrites-foreign-proofs.md) | fixed |
| N50-4 | [An altered epoch number in a restored segment overwrote the saved digests](n50-4-altered-epoch-overwrites-digests.md) | fixed |
| N50-5 | [A malformed entry hid a forgery from the chain check](n50-5-malformed-entry-hides-forgery.md) | fixed |
| N50-6 | [A restored file's footer set a false last height](n50-6-footer-sets-false-height.md) | fixed |
| N50-7 | [A FIFO in a shared archive blocked every later `archive` and `prune`](n50-7-fifo-blocks-archiving.md) | fixed |
| N51-1 | [A job ran twice after the seats' slow clocks were corrected](n51-1-seat-clock-step-repeats-job.md) | fixed |
| N51-2 | [Jobs with slow uploads lost every tie on an overloaded worker, and failed](n51-2-slow-uploads-lose-ties.md) | fixed |
| N52-1 | [Fetching a finished job waited for a live process's whole backlog](n52-1-collect-waits-for-backlog.md) | fixed |
| N52-2 | [Commands that waited for a backlog failed its jobs on a slow link](n52-2-waiting-commands-fail-a-backlog.md) | fixed |
| N53-1 | [A huge sparse `epochs.json` in a shared archive crashed seats](n53-1-oversized-epoch-file.md) | fixed |
| N53-2 | [A file of zeros named `*.segment` blocked `prune`, audits and later archives](n53-2-zero-file-blocks-archiving.md) | fixed |
| N53-3 | [A read error on `DIGESTS.*` let a restored forgery pass](n53-3-digest-read-error.md) | fixed |
| N53-4 | [One read error on `epochs.json` at an amendment stopped a seat](n53-4-epoch-read-error-stops-seat.md) | fixed |
| N54-1 | [One slow replica held the only copy until the deadline](n54-1-slow-replica-holds-only-copy.md) | fixed |
| N54-2 | [On a small fleet, one device's backlog got its owner's other devices refused](n54-2-smaller-reserve-locks-out-devices.md) | fixed |
| N54-3 | [On a small fleet, one lost input penalized its whole owner](n54-3-one-lost-input-penalizes.md) | fixed |
| N54-4 | [Beside a flood, one stalled job locked out its owner's other devices](n54-4-stalled-job-locks-out-devices.md) | fixed |
| N55-1 | [A seat that started with an empty ledger let no worker pull the inputs that it replayed](n55-1-empty-ledger-keeps-no-inputs.md) | fixed |
| N55-2 | [`job input` said "not kept" while the first replica of an ended job still ran](n55-2-straggler-delays-the-pull.md) | fixed |
| N56-1 | [Beside another process's upload, `submit --job-id` can fail a stopped process's job](n56-1-reader-beside-an-upload.md) | fixed |
| N56-2 | [A plain `submit` can log a stopped process's later job as it exits](n56-2-exit-logs-a-later-job.md) | fixed |
| N57-1 | [An input was lost if its relay crashed while its own run outlived the job](n57-1-relay-crashes-after-the-outcome.md) | fixed |
| PC1 | [A gateway's crash reordered a device's files and messages](pc1-gateway-crash-reorders-jobs.md) | fixed |
| PC2 | [A device stalled for minutes after its relay died before an ack](pc2-ended-task-cuts-an-upload.md) | fixed |
| PC4 | [Abandoned offers got every other owner's long job refused](pc4-abandoned-offers-refuse-long-jobs.md) | fixed |
| O2 | [A second staged upgrade made all seats exit](o2-second-staged-upgrade.md) | fixed |
| O3 | [A moved seat bound its old address](o3-moved-seat-binds-old-address.md) | fixed |
| O4 | [A key rotation dropped honest votes, and open jobs failed](o4-rotation-drops-votes.md) | fixed |
| O5 | [A reader could not fetch an input from a moved seat](o5-reader-misses-moved-seat.md) | fixed |
| O6 | [`job find` could not tell after three moves](o6-search-after-moves.md) | fixed |
| O7 | [An added kernel was rejected, or ran in its old version](o7-added-kernel.md) | fixed |
| O8 | [Resubmitting a retired kernel's job was a usage error](o8-resubmit-retired-kernel.md) | fixed |
| O9 | [An interrupted `enroll --create-in` could not be repeated](o9-interrupted-create-in.md) | fixed |
| O10 | [`TallyportRequestsRefused` missed the log's refusals](o10-refusal-alert.md) | fixed |
| O11 | [An upgrading seat refused without `Retry-After`](o11-upgrading-seat-omits-retry-after.md) | fixed |
| O12 | [`status` omitted workers beyond the founding `max_workers`](o12-status-omits-workers.md) | fixed |
| O13 | [A root key rotation could not be signed with `root.key` offline](o13-offline-root-rotation.md) | fixed |
| O14 | [A revoked worker kept its link for up to 240 ms](o14-revoked-worker-link.md) | fixed |
| O15 | [Some errors named no line, and a rejected workers' CSV enrolled rows](o15-errors-without-line.md) | fixed |
| O16 | [The phase `joining` had no metric and no page](o16-joining-phase-is-invisible.md) | fixed |
| O17 | [Five early binaries switched the rules without an amendment](o17-early-binaries-switch-rules.md) | fixed |
| R1 | [One seat's prune halted five connected seats at an epoch's end](r1-prune-halts-epoch-end.md) | fixed |
| R2 | [`seat recover` could exit before it wrote `signed-epoch`](r2-recover-exits-before-signed-epoch.md) | fixed |
| R3 | [Seats that missed the upgrade and an amendment counted as wiped](r3-lagging-upgraded-seat-needs-fence.md) | fixed |
| R5 | [An amendment of worker networks penalized an honest owner (also L13)](r5-status-outside-networks.md) | fixed |
| R6 | [A seat with a full finalizer stayed stuck, and five connected seats halted](r6-full-finalizer-stays-stuck.md) | fixed |
| S1 | [A restore from overlapping segments dropped valid heights](s1-restore-drops-heights.md) | fixed |
| S2 | [Audits called a range complete whose end was missing](s2-audit-trailing-gap.md) | fixed |
| S3 | [`audit certificates --reference` omitted the jobs in a gap, and exited 0](s3-export-omits-jobs.md) | fixed |
| S4 | [`FindJobs` omitted jobs without a flag](s4-search-omits-refilled-gap.md) | fixed |
| S5 | [`ledger archive` overwrote a longer copy that it could not read](s5-archive-replaces-longer-copy.md) | fixed |
| S6 | [`archive` kept a corrupt `epochs.json`, and `prune` accepted it](s6-corrupt-epoch-file.md) | fixed |
| S7 | [`audit verify` exited 0 on two kinds of corrupt chunk](s7-audit-misses-corruption.md) | fixed |
| S8 | [A pruned job's outcome was in no archive](s8-prune-splits-job.md) | fixed |
| S9 | [A refused start deleted a file of another seat](s9-refused-start-deletes-file.md) | fixed |
| S10 | [A read error in the index stopped the seat](s10-index-read-error.md) | fixed |
| T1 | [The simulator exempted some seeds from the progress check](t1-exempt-seeds.md) | fixed |
| T2 | [Two engine tests allowed 45 s for progress instead of 2 and 3 s](t2-engine-tests-allowed-45-s.md) | fixed |
| T5 | [The slow-link tests were weakened](t5-slow-link-tests.md) | fixed |
| T6 | [A third wipe could wait 20 s, and the warm-up needed only two thirds of the workers](t6-delayed-wipe-and-warm-up.md) | fixed |
| T7 | [The crash tests of an epoch's end were not in CI](t7-epoch-crash-tests.md) | fixed |
| T8 | [`TestTailStaysFlatUnderAttack` was suspected to be flaky](t8-tail-under-attack.md) | fixed |
| V1 | [The verifier page cleared the trusted ID, and then accepted a foreign certificate](v1-drop-clears-id.md) | fixed |
| V2 | [The status page overstated the failures that the log tolerates](v2-silent-seat-banner.md) | fixed |
| V3 | [The verifier page took an edited certificate for the input](v3-edited-certificate-as-input.md) | fixed |
| V4 | [The status page showed an old lookup as current](v4-stale-timeline.md) | fixed |
| V5 | [The status page showed a rejection as a green "certified"](v5-rejection-shown-certified.md) | fixed |
| V6 | [A joining seat's operator address answered 404](v6-joining-seat-page.md) | fixed |
| V7 | [A newcomer's unused job ID opened its predecessor's job](v7-predecessors-job.md) | fixed |
| V8 | [The pages showed different references as equal](v8-ambiguous-references.md) | fixed |
| V9 | [The status page reported cheating and listed no evidence](v9-pruned-evidence.md) | fixed |
| V10 | [A client that stopped reading blocked the status page's job lookups](v10-unread-timeline.md) | fixed |
| W1 | [Cold-chain dropped the readings before a repeated header](w1-leading-readings-dropped.md) | fixed |
| W2 | [Cold-chain read "(Fühler 1)" as Fahrenheit](w2-false-fahrenheit.md) | fixed |
| W3 | [Cold-chain dropped trailing readings as a footer](w3-trailing-readings-dropped.md) | fixed |
| W4 | [One missing value made cold-chain judge the ambient column](w4-ambient-column-selected.md) | fixed |
| W5 | [Cold-chain merged sensors and counted faulty readings](w5-sensors-merged.md) | fixed |
| W6 | [Cold-chain ignored a time or AM/PM column](w6-time-column-ignored.md) | fixed |
| W7 | [Cold-chain accepted contradicting units and zones](w7-contradictions-accepted.md) | fixed |
| W8 | [Plate-read gave a wrong number for a faded or covered character](w8-plate-misread.md) | fixed |
| W9 | [Workers voted with kernel files that lacked the pinned digest](w9-unpinned-kernel-files.md) | fixed |
| W10 | [A valid progressive JPEG with restart markers was certified as corrupt](w10-jpeg-restart.md) | fixed |
| W11 | [A PNG's EXIF orientation was ignored](w11-png-orientation.md) | fixed |
| W12 | [A sandboxed kernel sent to a Unix socket, and changed a file's times](w12-sandbox-socket-and-times.md) | fixed |
| W13 | [A leak through `memfd_create` escaped `memory_mib`](w13-memfd-leak.md) | fixed |
| W14 | [Damage-check called a wall with a full-height cut undamaged](w14-vertical-cut.md) | fixed |
| W15 | [A crashing kernel failed its owner's jobs of other kernels](w15-crashing-kernel.md) | fixed |
| W16 | [After a restart of all workers, waiting jobs failed as `kernel_unavailable`](w16-offers-after-restart.md) | fixed |
| W17 | [A hang in a slowly loading kernel got the wrong label, and prolonged a drain](w17-hang-after-slow-start.md) | fixed |
| W18 | [PUT rejected an upload that never stalled](w18-steady-upload.md) | fixed |
| W19 | [Moving a kernel's directory withdrew it for 30 s](w19-moved-kernel.md) | fixed |
| W20 | [The limit on standard error applied at random](w20-stderr-limit.md) | fixed |
| Y1 | [A rival's replays used up an honest owner's limits, and failed its jobs](y1-replays-spend-owner-limits.md) | fixed |
| Y2 | [Two owners failed an honest job by declaring a long queue](y2-declared-queue.md) | fixed |
| Y3 | [One device's unread answers added 4 GiB to a rival's seat](y3-unread-answers.md) | fixed |
| Y4 | [Both verifiers accepted evidence against an honest owner](y4-evidence-against-honest-owner.md) | fixed |
| Y5 | [Replicas that stopped reading failed an honest owner's large jobs](y5-stalled-replica.md) | fixed |
| Y6 | [Small inputs ran far longer than their cost (the kernels' part)](y6-undercharged-inputs.md) | fixed |
| Z2 | [An unanswered head poll renumbered a job in vain](z2-unanswered-head-poll-renumbers.md) | fixed |
| Z3 | [A test of the handshake charge failed in about 3% of runs](z3-test-races-header-release.md) | fixed |
| Z4 | [The list of files to back up was incomplete](z4-backup-list.md) | fixed |
| Z5 | [A test's slow read outlived its bubble](z5-slow-read-outlives-test.md) | fixed |
| Z6 | [N41-4's expected failure missed its violation in 1 of 140 runs](z6-varying-expected-failure.md) | fixed |
| Z7 | [A test expected an order among the answers to two lookups](z7-order-of-concurrent-lookups.md) | fixed |
| Z10 | [A test of the search's memory measured other tests' heap](z10-search-test-heap-peak.md) | fixed |
| Z11 | [An expected failure of K10 could miss its violation](z11-slow-link-test-run-count.md) | fixed |
| - | [Backfill stopped after eight fragments if its only source had many gaps](backfill-fragment-limit.md) | fixed |
| - | [A seat took an ended epoch's forged snapshot, and the epoch proof in it](lead-forged-last-snapshot.md) | fixed |
| - | [A relay made a slow upload restart at byte 0](lead-relay-refuses-resumption.md) | fixed |
| - | [A pause could delete a WAL that was in use](lead-retired-wal-removed-early.md) | fixed |
| - | [`manifest submit` failed directly after another amendment](lead-submit-after-amendment.md) | fixed |
| - | [An unreadable epoch file counted as absent](lead-unreadable-epoch-files.md) | fixed |
| - | [An unsettled seat stayed `upgrading` on an idle log](lead-unsettled-seat-on-idle-log.md) | fixed |
| - | [Block catch-up asked several peers for one range, and never finished on a slow link](range-copies-on-slow-link.md) | fixed |
| - | [Retired worker keys: honest workers kept two connections to each](retired-worker-keys.md) | fixed |
| CO1 | [Relays accepted a revoked device if their seat had missed an epoch's end](co1-stale-keys-after-epoch-snapshot.md) | fixed |
| CO2 | [Two liars and a truncated file let the log fail a certified job](fo1-direct-certificate-contradicts-log.md) | fixed |
| CO3 | [A recovering seat accepted revoked keys from relays](co3-recovering-seat-accepts-revoked-keys.md) | fixed |
| DC1 | [Two liars and one wiped seat kept a hedged direct job open](fo1-direct-certificate-contradicts-log.md) | fixed |
| FO1 | [Two liars and one retired key gave a job a second outcome](fo1-direct-certificate-contradicts-log.md) | fixed; certificates of rules version 50 keep the weakness |
| FO2 | [A lying carrier made a relay spin forever](fo2-withheld-outcome.md) | fixed |
| FO3 | [One worker key stalled all jobs with large skipped requests](fo3-large-skipped-requests.md) | fixed |
| FO6 | [A revoked key read its device's whole history](fo6-revoked-device-reads-history.md) | fixed |
| FO7 | [An MQTT message was acked without a job or a refusal](fo7-mqtt-refusal-is-dropped.md) | fixed |
| FO8 | [A broker's backlog was drained and refused](fo8-mqtt-backlog-is-refused.md) | fixed |
| FO9 | [A job that was refused as `disk_full` ran, and its retry ran again](fo9-refused-job-runs.md) | fixed |
| GW1 | [Pending jobs of denied devices stopped all others](gw1-denied-devices-block-gateway.md) | fixed |
| GW2 | [A gateway filled its own reserve, and neither finished nor started](gw2-inputs-exhaust-reserve.md) | fixed |
| GW3 | [One job's result file replaced another's](gw3-result-replaces-result.md) | fixed |
| GW4 | [One slow MQTT message blocked all others for good](gw4-slow-message-blocks-mqtt.md) | fixed |
| GW5 | [One sensor's wrong kernel name stalled all MQTT devices](gw5-unknown-kernel-stalls-mqtt.md) | fixed |
| GW6 | [A running gateway kept a device's replaced key](gw6-replaced-key-is-ignored.md) | fixed |
| GW7 | [A full watched directory never recovered, and its files ran twice](gw7-full-watched-directory.md) | fixed |
| GW8 | [Files in different subdirectories entered the log out of order](gw8-directory-reorders-files.md) | fixed |
| GW9 | [An outdated manifest made a gateway refuse valid jobs as invalid](gw9-stale-manifest-refuses-jobs.md) | fixed |
| GW10 | [An MQTT backlog exceeded the gateway's memory limit](gw10-mqtt-backlog-in-memory.md) | fixed |
| GW11 | [A job that waited for its enrollment failed as "may have run"](gw11-pending-job-fails-after-pruning.md) | fixed |
| GW12 | [Some valid names got no result](gw12-valid-names-get-no-result.md) | fixed |
| GW13 | [A form's encoded field or option was certified as an input](gw13-form-fields-are-misread.md) | fixed |
| GW14 | [A webhook beyond the 24th skipped its first results](gw14-latest-cursor-skips-results.md) | fixed |
| HI2 | [Devices stayed at relays that were cut off](hi2-partitioned-relays-keep-devices.md) | fixed |
| HI3 | [A relay without its seat kept a stale fleet, and refused every job](hi3-stale-fleet-refuses-jobs.md) | fixed |
| KE1 | [cold-chain ignored a second header with another unit, zone or column order](ke1-second-header.md) | fixed |
| KE2 | [A `wide` kernel created a NaN, and x86-64 and Arm gave two outputs](ke2-nan-from-rounded-sums.md) | fixed |
| KE3 | [Rounding lost small values, so a night frame got another class](ke3-small-values-rounded.md) | fixed |
| KE4 | [An integer output above 2^24 was rounded](ke4-integer-output-rounded.md) | fixed |
| KE5 | [The builder dropped the zeros of a `Pad` before a `MaxPool`](ke5-pad-before-max-pool.md) | fixed |
| KE6 | [cold-chain read `GMT+1.0` as +10:00](ke6-offset-notation.md) | fixed |
| KE7 | [cold-chain ignored a time or AM/PM column](ke7-time-column-ignored.md) | fixed |
| KE8 | [`plate-read` certified a part of a number that has two tones](ke8-two-tone-plate.md) | fixed |
| KE9 | [cold-chain accepted a header that contradicts a parameter](ke9-contradicted-parameter.md) | fixed |
| KE10 | [A progressive JPEG that lacks scans got a verdict](ke10-jpeg-lacks-scans.md) | fixed |
| KE11 | [The ONNX builder refused listed operators](ke11-listed-operators-refused.md) | fixed |
| KE12 | [No parameter got a remark of two lines read](ke12-multiline-remark.md) | fixed |
| KE13 | [The builder's `memory_mib` ignored activations](ke13-memory-limit-ignores-activations.md) | fixed |
| KE14 | [An ONNX kernel rejected progressive JPEGs from about 13 million pixels](ke14-large-progressive-jpeg.md) | fixed |
| OP1 | [`kernel uninstall` undid a rollback](op1-uninstall-undoes-rollback.md) | fixed |
| OP2 | [An amendment gave a released version other files](op2-amendment-replaces-released-files.md) | fixed |
| OP3 | [`kernel install` failed in the seat's pod](op3-kernel-install-in-seat-pod.md) | fixed |
| OP4 | [Workers without their installed kernels failed jobs, and brought a rolled-back version back](op4-new-workers-withdraw-kernels.md) | fixed |
| OP6 | [A revoked worker got inputs from an owner whose seat was down](op6-revoked-worker-keeps-getting-inputs.md) | fixed |
| OP7 | [A seat that restarted after the switch stayed on the old binary](op9-old-binary-after-the-switch.md) | fixed |
| OP9 | [The old binary overwrote the new epoch's snapshots](op9-old-binary-after-the-switch.md) | fixed |
| PG1 | [A timeline had a wrong wait after the device changed its relay](pg1-wait-after-relay-failover.md) | fixed |
| PG2 | [The status page did not name a worker that was down](pg2-down-worker-not-named.md) | fixed |
| PG4 | [The slowest jobs listed a rejected input as certified](pg4-rejected-job-listed-as-certified.md) | fixed |
| PG5 to PG10 | [The two pages named a wrong cause](pg5-pg10-misleading-messages.md) | fixed |
| RE1 | [A relay spun forever after a late proposal](re1-relay-spins.md) | fixed |
| RE3 | [One worker key took rivals' slots beyond its credit](re3-unlogged-runs.md) | fixed |
| RE4 | [A revoked worker key went on getting its devices' inputs](re4-revoked-relay-keeps-devices.md) | fixed |
| RE5 | [Copies of an honest worker's key made its owner suspect](re5-copied-worker-key.md) | fixed |
| RE6 | [An input was neither kept nor counted after its relay had paused](re6-abandoned-upload.md) | fixed |
| RE8 | [Workers ignored a kernel's input cost](re8-input-cost.md) | fixed |
| RG1 | [cold-chain dropped readings in whole degrees outside the table](rg1-whole-degree-rows.md) | fixed |
| RG2 | [cold-chain dropped last readings that lack their time](rg2-rows-without-time.md) | fixed |
| RG3 | [cold-chain ignored a time zone in words](rg3-zone-in-words.md) | fixed |
| RG4 | [Six logs of 60 KB blocked the workers for minutes](rg4-unbounded-text.md) | fixed |
| RG5 | [cold-chain took a letter of another word for the unit](rg5-letter-as-unit.md) | fixed |
| SD1 | [A feed without a cursor skipped pruned results silently](sd1-feed-skips-pruned-results.md) | fixed |
| SD2 | [A certified job of a shared directory never returned to its caller](sd2-lost-report.md) | fixed |
| SD3 | [On a lossy slow uplink a device bypasses healthy relays, and its job fails](sd3-lossy-uplink-bypasses-relays.md) | fixed |
| SD5 | [A revoked device got certificates while its owner's seat was down](sd5-revoked-device-reads-through-relay.md) | fixed |
| SD6 | [A scoped reader was told that a kept input is not kept](sd6-scoped-reader-input-not-kept.md) | fixed |
| SD7 | [`--cursor latest` omitted results until five seats answered](sd7-latest-cursor-needs-five-seats.md) | fixed |
| TA2 | [A batch with large outputs congested a slow link](ta2-large-outputs-congest-a-slow-link.md) | fixed |
| TB1 | [A key was certified twice after a gateway's crash and restart](tb1-restarted-job-runs-twice.md) | fixed |
| TB2 | [A webhook skipped results that four seats still held](tb2-webhook-skips-held-results.md) | fixed |
| TB3 | [A slow consumer of a feed got a false "pruned"](tb3-slow-consumer-false-denial.md) | fixed |
| TB4 | [A request whose ID was archived got a new one, and ran twice](tb4-archived-request-renumbered.md) | fixed |
| TB5 | [The retry of a certified key was refused once its kernel was retired](tb5-retry-refused-after-retirement.md) | fixed |
| TB6 | [Of 32 webhooks with one reader, three delivered nothing, and none showed as blocked](tb6-webhooks-starve.md) | fixed |
| TC1 | [Three large prunes stopped the log](tc1-prune-stalls-the-log.md) | fixed |
| TC2 | [A worker outside its owner's new networks went on as a relay](tc2-excluded-worker-keeps-relaying.md) | fixed |
| TC3 | [A seat on a backup gave its relays the backup's fleet](tc3-restored-seat-sends-old-fleet.md) | fixed |
| TD1 | [cold-chain: a long header made notes cost 200 times their charge](td1-long-header.md) | fixed |
| TD2 | [cold-chain: a stray quotation mark dropped rows and their excursion](td2-quote-hides-rows.md) | fixed |
| TD3 | [cold-chain: a column of durations replaced the time of a timestamp](td3-duration-as-time.md) | fixed |
| TD4 | [cold-chain: "off" or "no" about something else hid a zone or a unit](td4-denial.md) | fixed |
| TD5 | [cold-chain: an offset under an unknown label was ignored](td5-ignored-offset.md) | fixed |
| TD6 | [cold-chain: a column named AM/PM with `p. m.` or `P` was ignored](td6-meridiem.md) | fixed |
| TD8 | [cold-chain: remarks turned anomaly_score from 2 into 50](td8-text-changes-score.md) | fixed |
| TE1 to TE3, TK7 | [A retained offer outlived its workers or its source, or ended too early](op4-new-workers-withdraw-kernels.md#te1-to-te3-faults-of-the-first-fix) | fixed |
| TF1 | [On a full disk, processes took the sender role from each other](tf1-full-disk-restarts-uploads.md) | fixed |
| TF3 | [A gateway ran a device's first key twice after a lost ack and a prune](tf3-first-key-runs-twice.md) | fixed |
| TF4 | [A large output could not be read on a slow link while the owner's seat was down](tf4-large-output-without-own-seat.md) | fixed |
| TG1 | [A burst with an understated cost got unlogged runs far beyond the credit](tg1-deferred-runs.md) | fixed |
| TG2 | [A paused worker charged an honest owner for its pause](tg2-pause-charged.md) | fixed |
| TG3 | [The exit timeout cut the time for the kept inputs](tg3-exit-timeout.md) | fixed |
| TG4 | [A run that the log had withdrawn started again without credit](tg4-withdrawn-run.md) | fixed |
| TG5 | [One stalled transfer made an idle link full for other owners](tg5-link-full.md) | fixed |
| TH1 | [A job of night photos exceeded `timeout_ms`](th1-precise-graph-exceeds-timeout.md) | fixed |
| TH2 | [Night photos ran 18 times their cost, and acked jobs failed](th2-cost-omits-precise-graph.md) | fixed |
| TH3 | [The check on unusual images ignored integer outputs](th3-integer-outputs-unchecked.md) | fixed |
| TH4 | [A zero-filled JPEG got a wrong verdict](th4-zero-filled-jpeg.md) | fixed |
| TI1 | [One stalled MQTT device blocked all others without a time limit](ti1-stalled-device-blocks-mqtt.md) | fixed |
| TI2 | [A replaced key reordered the device's waiting jobs](ti2-replaced-key-reorders-jobs.md) | fixed |
| TI3 | [A stall during a scan suspended that inbox for four times as long](ti3-stall-suspends-inbox.md) | fixed |
| TI4 | [Whole JPEGs got no result](ti4-whole-jpeg-is-refused.md) | fixed |
| TI5 | [A clean restart wrote result files again](ti5-restart-repeats-results.md) | fixed |
| TI6 | [A complete JPEG counted as spliced](ti6-whole-overwrite-is-refused.md) | fixed |
| TJ1 | [With three seats running, a resumed job was reported as refused](tj1-resume-needs-four-seats.md) | fixed |
| TJ2 | [A replaced owner's workers stayed in every directory](tj2-replaced-owner-keeps-workers.md) | fixed |
| TJ3 | [After an outage, slow uploads left healthy relays and failed](tj3-outage-sends-slow-uploads-to-seats.md) | fixed |
| TJ4 | [A departed device's collection of an unused ID never ended](tj4-departed-collection-never-ends.md) | fixed |
| TK1 | [cold-chain: a column of times of day beside midnights was ignored](tk1-ignored-time-of-day.md) | fixed |
| TK2 | [cold-chain: `temperature_column` dropped readings beyond the header](tk2-readings-beyond-header.md) | fixed |
| TK3 | [cold-chain: one unquoted decimal comma was truncated](tk3-single-decimal-comma.md) | fixed |
| TK4 | [cold-chain: a denial of UTC within a longer note was ignored](tk4-denial-of-utc.md) | fixed |
| TK5 | [cold-chain: `ignore_lines=-3` dropped a last row with an invalid time](tk5-footer-drops-row.md) | fixed |
| TL2 | [`--cursor latest` omitted a job while five seats were silent for 6 s](tl2-latest-cursor-omits-job-of-short-silence.md) | fixed |
| TL3 | [A timeline blamed a working relay for a rival's late replica](tl3-working-relay-blamed.md) | fixed |
| US1 | [The gateway deleted a photo that scp was uploading](us1-upload-is-deleted.md) | fixed |
| US3 | [No metric or alert showed files that wait](us3-waiting-files-raise-no-alert.md) | fixed |
| US4 | [Photos in a camera's own subdirectory were never taken, and were read in every scan](us4-read-only-subdirectory.md) | fixed; the operator grants the permission |
| US5 | [An error's advice enrolled revoked keys again](us5-replace-restores-revoked-keys.md) | fixed |
| US6 | [One camera's empty subdirectories delayed all cameras](us6-empty-subdirectories-delay-all.md) | fixed |
| US7 | [The JavaScript verifier gave one report for every named input](us7-verifier-omits-input-name.md) | fixed |
| | [The upgrade's checks misread the requests in a WAL of an earlier release](stored-submissions-misread.md) | fixed |

## Refuted leads

| Lead | Result |
|---|---|
| A second signature after `seat init`; a stolen worker TLS key | Staged on real processes, with no violation. |
| A snapshot at the manifest's caps | 76 and 77 MB were transferred. |
| A seat's memory grows with amendments | It grew by 11 MB over 140. |
| Corruption of the index | 217 corruptions did no harm, at the library's level. |
| The systemd units' filters block a system call | The traced calls fit. No run used systemd itself. |
| A relay's restarted stream resets `sentCount` | Harmless, by reading only. |
| connect-go misreports a cut stream; corrupting forwarders and lying seats | No violation. All 3,600 lab jobs were certified. |
| The SDK beside two lying or silent seats | No wrong answer in 19 combinations of mock seats. |
| The ledger takes equal checkpoints of an unknown epoch for a conflict | No loss on real processes with all peers pruned. It leaves a warning and a `.corrupt` file. |
| With five seats up and one far away, nothing is acked | That is the stall rule, which refuses what it may not finish in 30 s. Lab runs of 200 jobs with one seat's writes delayed by 200, 400, 600 and 1,000 ms had 0, 21, 181 and 291 refusals, and no failure. The refusal blamed missing seats, and now names slow ones too. |
| `/readyz` stays 200 after the third owner with workers has lost its seat | For 3.2 s, in which jobs really are accepted, and then fail explicitly. |
| A search beside partly restored seats omits jobs | It says so and exits with 6. Under retired keys a job needs three seats, and only two had restored it. |
| Jobs end as `input_unavailable` under faults | In 13,104 jobs, only while their device was gone or cut off from all workers. |
| A revocation during a gRPC download, or during a seat's catch-up | The download is aborted in both cases. |
| `outbox retry --all` exits with 1 for a kept input without a request | A kill inside `Start` leaves that documented state. The command retries the other jobs, and names this one. |

## Open leads

- `TestSmallBacklogAtARelayTakesOnlyTheTimeOfItsProofs/40` takes about 2 minutes of fake time instead of 1 in about 1% of its runs on busy cores, also at adaefac2. Not traced.
- A gateway that restarts forgets a request that it sent before its device's enrollment, so that job may run again after a prune. A carrier that lags behind an enrollment drops that device's batch silently.
- A webhook without a cursor starts, after 10 s, above what only three seats have pruned. Eight slow inboxes may take all of a gateway's scans, and expired MQTT messages may bring PC3 back.
- An idle worker that hangs is still listed as up. A vote costs its carrier one token, whatever its size.
- `cold-chain` still ignores a time column with an equipment's name beside midnights, such as `Defrost time`, and a second block of rows with its own names once both columns are set.
- `job find` has no paging, so about 55 outputs of 64 KiB under one reference may hide older jobs. One device may hold all of its owner's reservations for large outputs.
- A newcomer keeps a gap in its ledger if its peers have pruned. Restoring a shared archive without `epochs.json` once quarantined valid segments.
- The old rules alone check an `--add-kernel` in the amendment that upgrades them. A wiped seat briefly has the keys of the last upgrade's snapshot.
- With the device's own seat down, an upload of 8 s sometimes took 14 to 20 s. A user's kernel that runs on time can clear a true slowdown.
- Two slow HTTP/2 downloads stalled, perhaps in the test's proxy.
- After a crash of all workers, a gateway with a backlog did not upload two inputs again in time, once.
- A forged draft that rotates honest seats' TLS keys may block a poll.
- Only in the scheduler's model: on two shared cores for 400 s, about 5% of 2 s jobs at 0.8 a second fail, and all 4 s jobs at 0.5 a second.
- At a round trip of 2 s, small jobs once waited up to 44 s for an ack, as if the uplink were busy. None failed.
- Admission may count a suspect owner as having room. In the scheduler's model, a flood of 2 s jobs on seven slots failed 12; a real burst failed none.
- A lying seat that answers within 1.3 s may slow the search for an earlier run.
- After two seats on one host swapped addresses, a wiped one bound its founding address too, and the other could not start, once.
- A quiet stream is closed before its replacement connects, which would matter if new connections are dropped.
- A retry from a restored `failed/` may adopt a later failed run of the same content.
- Inputs that were submitted before a newcomer had enrolled its first worker were not kept.
- A sparse `PRUNED` in a shared archive, or a false chunk size, costs a seat up to 1 GiB for one read. A foreign segment or a directory named `*.segment` there may fail `prune` and audits until it is removed.
- With three clusters on two cores, [N54-1](n54-1-slow-replica-holds-only-copy.md)'s script fails 18 of 144 jobs, and 13 of 144 before the fixes of N48-3 and N48-4. The cause is not traced.
- Without a fault, four uploads of 13 s at 128 and 256 kbit/s failed once, on loaded cores. An input of 1 MB at a round trip of 2 s fails beside a paused seat.
- Restarted workers once stayed unready for 60 s.
- The first `prune` of a release's ledger writes all digests before it frees space.
- A batch `submit` takes quadratic time to check certificates that exist already.
- 30,000 connections at one seat.
