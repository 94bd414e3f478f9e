package seat

import (
	"github.com/kaldmark-port/tallyport/internal/externalpolicy"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/metrics"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/statuspage"
	"github.com/kaldmark-port/tallyport/record"
)

func (s *seat) getSchedulerStats() (stats scheduler.Stats) {
	s.application.State.ReadScheduler(func(state *scheduler.Scheduler) { stats = state.GetStats() })
	return stats
}

func (s *seat) takeMetricsSnapshot() *metrics.Snapshot {
	snapshot := &metrics.Snapshot{
		Status: s.getStatus(), Engine: s.engine.GetStats(), Mesh: s.mesh.GetStats(), Scheduler: s.getSchedulerStats(),
		Intake: s.application.Intake.GetStats(), DeviceAPI: s.deviceAPI.GetStats(), Dispatch: s.application.Dispatcher.GetStats(),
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
