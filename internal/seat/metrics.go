package seat

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/externalpolicy"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/metrics"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/statuspage"
	"github.com/kaldmark-port/tallyport/record"
)

func (s *seat) getSchedulerStats() (stats scheduler.Stats) {
	s.state.ReadScheduler(func(state *scheduler.Scheduler) { stats = state.GetStats() })
	return stats
}

func (s *seat) takeMetricsSnapshot() *metrics.Snapshot {
	run := s.epoch.Load()
	snapshot := &metrics.Snapshot{
		Status: s.getStatus(), Engine: run.engine.GetStats(), Mesh: run.mesh.GetStats(), Scheduler: s.getSchedulerStats(),
		Intake: s.intake.GetStats(), DeviceAPI: s.deviceAPI.GetStats(), Dispatch: s.dispatcher.GetStats(),
		Ledger: s.ledger.GetStats(), AckLatency: s.ackTimer.GetLatency(), Connections: s.server.GetStats(),
	}
	if external, isExternal := s.policy.(*externalpolicy.Policy); isExternal {
		snapshot.FallbackJobCount = external.GetFallbackJobCount()
	}
	if usage, err := s.options.FS.GetDiskUsage(s.config.DataDirectory); err == nil {
		snapshot.Disk = usage
	}
	return snapshot
}

func (s *seat) getChartCounters() statuspage.Counters {
	stats, phase := s.getSchedulerStats(), s.monitor.getPhase()
	counters := statuspage.Counters{
		IsCurrent: phase == operator.PhaseReady || phase == operator.PhaseStalled,
		Certified: stats.Outcomes[record.StatusCertified], AckLatency: s.ackTimer.GetLatency(), JobDuration: stats.JobDuration,
	}
	for _, count := range stats.Outcomes[record.StatusCertified+1:] {
		counters.Failed += count
	}
	return counters
}

// reportProgress lets the status page notice seats that fall behind. lateness is that of the monitor's timer.
func (s *seat) reportProgress(run *epochRun, lateness time.Duration) {
	status := run.engine.GetStatus()
	progress := statuspage.Progress{QuorumRound: status.QuorumRound, Lateness: lateness}
	for owner, peer := range status.Peers {
		progress.Rounds[owner] = peer.Round
	}
	if !status.CaughtUp {
		progress.Rounds[s.config.Owner] = 0
	}
	s.statusPage.ObserveProgress(progress)
}
