package metrics

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

var phases = []operator.Phase{operator.PhaseUpgrading, operator.PhaseJoining, operator.PhaseStarting, operator.PhaseRecovering, operator.PhaseCatchingUp, operator.PhaseStalled, operator.PhaseReady}

func collectStatus(out output, status *devicev1.Status) {
	out.withLabel("owner", status.Seat).withLabel("consortium_id", status.ConsortiumId).addGauge("info", "Always 1. The labels identify the seat.", 1)
	out.withLabel("build", status.Build).withLabel("rules_version", fmt.Sprint(status.RulesVersion)).
		addGauge("build_info", "Always 1. The labels identify the seat's program.", 1)
	for _, phase := range phases {
		out.withLabel("phase", string(phase)).addFlag("phase", "1 for the seat's current phase.", status.Phase == string(phase))
	}
	out.addGauge("height", "Height of the newest final checkpoint.", float64(status.Height))
	out.addGauge("round", "Round of the seat's newest block.", float64(status.Round))
	out.addGauge("missing_heights", "Heights that the ledger has yet to backfill.", float64(status.MissingHeights))
}

func collectOwners(out output, snapshot *Snapshot) {
	owners := snapshot.Status.Owners
	for index, owner := range owners {
		ownerOut := out.withLabel("owner", owner.Name)
		ownerOut.addFlag("peer_connected", "1 if the owner's seat is this one or is connected to it.", owner.Connected)
		ownerOut.addGauge("peer_lag_rounds", "Rounds by which the owner's newest block trails the quorum.", float64(owner.LagRounds))
		ownerOut.addGauge("workers_up", "Workers that the log shows as up.", float64(owner.WorkersUp))
		ownerOut.addGauge("workers_enrolled", "Workers that were ever enrolled.", float64(owner.WorkersEnrolled))
		ownerOut.addGauge("slots", "Slots of the workers that are up, at most the contract.", float64(owner.Slots))
		ownerOut.addGauge("contracted_slots", "Slots in the manifest.", float64(owner.ContractedSlots))
		ownerOut.addGauge("open_runs", "Assigned, unfinished runs on the owner's workers.", float64(owner.OpenRuns))
		ownerOut.addGauge("open_jobs", "Open jobs of the owner's devices.", float64(owner.OpenJobs))
		ownerOut.addFlag("throttled", "1 while the owner's new jobs are best-effort or penalized.", owner.Throttled)
		ownerOut.addGauge("evidence_records", "Evidence records against the owner in the whole log.", float64(owner.EvidenceCount))
		ownerOut.addCounter("junk_entries_total", "Invalid entries in the owner's blocks.", snapshot.Scheduler.JunkEntries[index])
		ownerOut.addCounter("surplus_jobs_total", "Jobs of the owner's devices that got only the slots that others left.", snapshot.Scheduler.BestEffortJobs[index])
		ownerOut.addCounter("deferrals_total", "Deferrals of the owner's entries for exceeding its budget.", snapshot.Scheduler.Deferrals[index])
		for workerOwner, standing := range owner.Standing {
			cellOut := out.withLabel("device_owner", owner.Name).withLabel("worker_owner", owners[workerOwner].Name)
			cellOut.addGauge("standing_score", "Score of worker_owner for the jobs of device_owner. Higher is worse.", standing.Score)
			cellOut.addFlag("standing_suspect", "1 if the jobs of device_owner avoid worker_owner.", standing.Suspect)
		}
	}
}

// nameCounts keys counts, which an enumeration that starts at 1 indexes, by that enumeration's names.
func nameCounts[Enum interface {
	~uint8
	fmt.Stringer
}](counts []uint64) map[string]uint64 {
	countsByName := make(map[string]uint64, len(counts))
	for index, count := range counts[1:] {
		countsByName[Enum(index+1).String()] = count
	}
	return countsByName
}

func collectJobs(out output, snapshot *Snapshot) {
	stats := &snapshot.Scheduler
	out.addCounter("assignments_total", "Jobs that the log assigned.", stats.Assignments)
	out.addCounter("relayed_jobs_total", "Assignments whose request came in the batch of a relay.", stats.RelayedJobs)
	out.addCounter("repairs_total", "Assignments whose proposed placement the scheduler changed.", stats.Repairs)
	out.addCounter("runs_total", "Replicas of assignments and extensions.", stats.Runs)
	out.addCounters("outcomes_total", "Jobs that ended.", "status", nameCounts[record.Status](stats.Outcomes[:]))
	out.addCounters("extensions_total", "Extensions that added replicas to a job.", "reason", nameCounts[record.ExtensionReason](stats.Extensions[:]))
	out.addCounters("skips_total", "Ordered submissions that did not take their sequence.", "reason", map[string]uint64{
		"refused": stats.Skips[scheduler.SkipRefused], "gap": stats.Skips[scheduler.SkipGap], "wrong_previous": stats.Skips[scheduler.SkipWrongPrevious],
		"duplicate": stats.Skips[scheduler.SkipDuplicate], "unauthorized": stats.Skips[scheduler.SkipUnauthorized], "stale_batch": stats.Skips[scheduler.SkipStaleBatch],
	})
	out.addCounters("votes_total", "Votes in valid batches.", "result", map[string]uint64{"counted": stats.CountedVotes, "ignored": stats.IgnoredVotes})
	out.addCounter("contradictions_total", "Votes that contradicted a certified output.", stats.Contradictions)
	out.addHistogram("job_duration_seconds", "Log time from a job's assignment to its outcome.", &stats.JobDuration)
}

func collectKernelAgreements(out output, kernels []*devicev1.KernelAgreement) {
	for _, kernel := range kernels {
		kernelOut := out.withLabel("kernel", kernel.Name).withLabel("version", fmt.Sprint(kernel.Version))
		kernelOut.addCounter("kernel_jobs_total", "Jobs of the kernel that the log assigned.", kernel.Jobs)
		kernelOut.addCounter("kernel_disputed_jobs_total", "Jobs of the kernel whose votes differed.", kernel.DisputedJobs)
		kernelOut.addFlag("kernel_honest_owners_disagree", "1 if two lying owners cannot explain the kernel's differing votes of the last 24 hours.", kernel.HonestOwnersDisagree)
	}
}

func collectDevices(out output, snapshot *Snapshot) {
	verdicts, api := &snapshot.Intake.Verdicts, &snapshot.DeviceAPI
	out.addCounters("requests_total", "Requests that devices submitted at this seat, without a relay, by verdict. A new one counts as pending once it is acked.", "verdict", map[string]uint64{
		"pending": verdicts[intake.Pending], "logged": verdicts[intake.Logged], "refused": verdicts[intake.Refused],
		"gap": verdicts[intake.Gap], "wrong_previous": verdicts[intake.WrongPrevious], "unauthorized": verdicts[intake.Unauthorized],
	})
	out.addCounter("expired_requests_total", "Requests refused because the log did not confirm them in time.", snapshot.Intake.Expired)
	out.addHistogram("ack_latency_seconds", "Time from a request's admission at this seat to its final checkpoint. Those of relays are sampled.", &snapshot.AckLatency)
	out.addCounter("policy_errors_total", "Batches that the scheduler placed because the policy failed.", snapshot.Intake.PolicyErrors)
	out.addCounter("policy_fallback_jobs_total", "Jobs that the built-in policy placed instead of the external one.", snapshot.FallbackJobCount)
	out.addGauge("device_streams", "Open device streams.", float64(api.OpenStreams))
	out.addGauge("device_subscriptions", "Jobs whose answers devices wait for.", float64(api.OpenSubscriptions))
	out.addCounters("device_queries_total", "Queries of devices and readers.", "kind", map[string]uint64{"submit": api.Submissions, "collect": api.Collections})
	out.addCounter("device_answers_total", "Answers to devices and readers.", api.Answers)
	out.addCounter("device_refusals_total", "Answers that were a retry-after.", api.Refusals)
	out.addCounter("device_unauthorized_total", "Answers that rejected a credential.", api.Unauthorized)
	out.addCounter("device_slow_streams_total", "Streams closed because the client did not read.", api.SlowStreams)
}

func collectConnections(out output, stats *transport.ConnectionStats) {
	out.addGauge("anonymous_connections", "Accepted connections that have shown no credential.", float64(stats.AnonymousCount))
	out.addGauge("authenticated_connections", "Accepted connections that have shown a credential.", float64(stats.AuthenticatedCount))
	out.addGauge("authenticated_connections_limit", "Most authenticated connections, given the limit on open files.", float64(stats.MaxAuthenticatedCount))
	out.addCounter("anonymous_evictions_total", "Anonymous connections closed to make room.", stats.AnonymousEvictions)
	out.addCounter("authenticated_evictions_total", "Authenticated connections closed to make room.", stats.AuthenticatedEvictions)
}

func collectWorkers(out output, stats *dispatch.Stats) {
	out.addGauge("workers_connected", "Workers with a connection to this seat.", float64(stats.ConnectedWorkers))
	out.addCounter("worker_connections_total", "Worker connections that were established.", stats.Connections)
	out.addCounter("worker_refused_connections_total", "Worker connections that were refused.", stats.RefusedConnections)
	out.addCounter("worker_silences_total", "Times that a worker with tasks missed its heartbeats.", stats.Silences)
	out.addCounter("jobs_without_relay_total", "Own devices' jobs that got no relay, or whose relay was down at their end.", stats.JobsWithoutRelay)
	out.addCounter("worker_tasks_total", "Tasks sent to workers.", stats.Tasks)
	out.addCounter("worker_confirmations_total", "Runs that a relay had bound, and that this seat confirmed to their workers.", stats.Confirmations)
	out.addCounters("worker_reports_total", "Reports of workers.", "kind", map[string]uint64{
		"vote": stats.Votes, "decline": stats.Declines, "hold": stats.InputReports, "status": stats.WorkerStatuses, "dropped": stats.DroppedReports,
	})
}

func collectWorkerLinks(out output, links []*devicev1.WorkerLink) {
	for _, link := range links {
		linkOut := out.withLabel("worker", link.Worker)
		for _, state := range []string{"healthy", "down"} {
			linkOut.withLabel("state", state).addFlag("worker_link_state", "1 for the current state of the worker's link to this seat.", link.State == state)
		}
	}
}

func collectConsensus(out output, snapshot *Snapshot) {
	stats, mesh := &snapshot.Engine, &snapshot.Mesh
	out.addCounters("blocks_total", "Consensus blocks, by what happened to them.", "event", map[string]uint64{
		"proposed": stats.ProposedBlocks, "accepted": stats.AcceptedBlocks, "dropped": stats.DroppedBlocks,
		"collected": stats.CollectedBlocks, "relayed": stats.RelayedBlocks, "twin": stats.Twins,
	})
	out.addCounters("leader_decisions_total", "Decisions on leaders.", "decision", map[string]uint64{
		"direct_commit": stats.DirectCommits, "direct_skip": stats.DirectSkips, "indirect_commit": stats.IndirectCommits, "indirect_skip": stats.IndirectSkips,
	})
	out.addCounter("leader_timeouts_total", "Waits for a leader that timed out.", stats.LeaderTimeouts)
	out.addCounter("leader_demotions_total", "Times that the log took a late seat out of the leaders.", stats.Demotions)
	out.addCounter("block_fetches_total", "Requests to peers for missing blocks or rounds.", stats.FetchRequests+stats.RangeRequests)
	out.addCounter("snapshot_installs_total", "Snapshots from peers at which consensus continued.", stats.InstalledPositions)
	out.addGauge("backlog_bytes", "Memory of the work that waits for the disk or the scheduler.", float64(stats.BacklogBytes))
	out.addCounter("dropped_messages_total", "Peer messages that came while the backlog was full.", stats.DroppedMessages)
	out.addCounter("invalid_messages_total", "Peer messages that were malformed or wrongly signed.", stats.InvalidMessages)
	out.addCounters("mesh_bytes_total", "Bytes exchanged with other seats.", "direction", map[string]uint64{"sent": mesh.SentBytes, "received": mesh.ReceivedBytes})
	out.addCounter("mesh_connections_total", "Connections established with other seats.", mesh.ConnectionCount)
}

func collectStorage(out output, snapshot *Snapshot) {
	wal, stats := &snapshot.Engine.WAL, &snapshot.Ledger
	out.addCounter("wal_syncs_total", "Syncs of the WAL.", wal.SyncCount)
	out.addValue(prometheus.CounterValue, "wal_sync_seconds_total", "Time spent in syncs of the WAL.", wal.SyncTime.Seconds())
	out.addCounter("wal_written_bytes_total", "Bytes written to the WAL.", wal.WrittenBytes)
	out.addGauge("wal_bytes", "Size of the WAL's segments.", float64(wal.SegmentBytes))
	out.addGauge("ledger_segment_bytes", "Size of the ledger's segments.", float64(stats.SegmentBytes))
	out.addGauge("ledger_index_bytes", "Size of the ledger's index.", float64(stats.IndexBytes))
	out.addGauge("ledger_queue_bytes", "Memory of the entries that wait for the ledger's writer.", float64(stats.QueueBytes))
	out.addGauge("ledger_unindexed_heights", "Heights that an index rebuild has yet to read.", float64(stats.UnindexedHeights))
	out.addCounters("ledger_entries_total", "Entries stored in the ledger.", "source", map[string]uint64{"appended": stats.AppendedEntries, "backfilled": stats.BackfilledEntries})
	out.addCounter("ledger_stalls_total", "Appends that blocked on the ledger's full queue.", stats.AppendStalls)
	out.addCounter("ledger_chunk_reads_total", "Ledger chunks read from disk.", stats.ChunkReads)
	out.addCounters("ledger_repairs_total", "Repairs of the ledger's files.", "kind", map[string]uint64{"segment": stats.SalvagedSegments, "index": stats.IndexRebuilds})
	if snapshot.Disk.TotalBytes > 0 {
		out.addGauge("disk_available_bytes", "Space that the seat can still use on the file system of data_directory.", float64(snapshot.Disk.AvailBytes))
		out.addGauge("disk_size_bytes", "Size of the file system of data_directory.", float64(snapshot.Disk.TotalBytes))
	}
}
