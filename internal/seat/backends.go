package seat

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/buildinfo"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

type dispatchBackend struct {
	*replica.State
	*mempool.Mempool
}

type deviceBackend struct {
	*replica.State
	*intake.Intake
	seat *seat
}

func (b deviceBackend) GetStatus() *devicev1.Status { return b.seat.getStatus() }

type operatorBackend struct {
	*replica.State
	*replica.Enroller
	seat *seat
}

func (b operatorBackend) GetStatus() operator.Status {
	status := convertOperatorStatus(b.seat.getStatus())
	status.WorkersConnected = b.seat.dispatcher.GetStats().ConnectedWorkers
	status.TrustsDisk = !b.seat.monitor.recordRecovery(new(b.seat.epoch.Load().engine.GetStatus()))
	if readyTime := b.seat.monitor.firstReadyTime.Load(); readyTime != nil {
		status.TimeSinceReady = time.Since(*readyTime)
	}
	return status
}

func convertOperatorStatus(public *devicev1.Status) operator.Status {
	status := operator.Status{
		Owner: public.Seat, Phase: operator.Phase(public.Phase), WaitingFor: public.WaitingFor, Round: public.Round,
		Height: public.Height, MissingHeights: public.MissingHeights, OpenJobs: int(public.OpenJobs),
		AppliedHeight: public.AppliedHeight, Build: public.Build, RulesVersion: public.RulesVersion, Epoch: public.Epoch,
	}
	for _, owner := range public.Owners {
		status.WorkersUp += int(owner.WorkersUp)
		if owner.WorkersUp > 0 {
			status.OwnersWithWorkers++
		}
		if owner.Name != public.Seat {
			status.Peers = append(status.Peers, operator.PeerStatus{Owner: owner.Name, Connected: owner.Connected, Round: owner.Round})
		}
	}
	return status
}

// newStatus returns the part of the status that needs no state.
func (s *seat) newStatus(phase operator.Phase) *devicev1.Status {
	return &devicev1.Status{
		ConsortiumId: s.config.Manifest.ID().String(), Seat: s.config.OwnerName, Ready: phase == operator.PhaseReady, Phase: string(phase),
		Build: buildinfo.GetVersion(), RulesVersion: manifest.RulesVersion,
	}
}

// getStatus returns this seat's view of the consortium.
func (s *seat) getStatus() *devicev1.Status {
	run := s.epoch.Load()
	m, phase, engineStatus := run.config.Manifest, s.monitor.getPhase(), run.engine.GetStatus()
	var log scheduler.Status
	status := s.newStatus(phase)
	status.Epoch = m.Epoch
	s.state.ReadLog(func(state *scheduler.Scheduler, height uint64) { log, status.AppliedHeight = state.GetStatus(), height })
	status.WorkerLinks = s.listWorkerLinks()
	status.KernelAgreements = s.disagreements.ListKernels(m)
	status.Height, status.Round, status.ClockMs = s.ledger.GetLastHeight(), engineStatus.Round, log.ClockMs
	status.MissingHeights, status.OpenJobs = ledger.RangeSet(s.ledger.ListGaps()).CountHeights(), uint64(log.OpenJobCount)
	for index := range record.Owner(record.OwnerCount) {
		peer := engineStatus.Peers[index]
		owner := convertOwnerStatus(&log.Owners[index])
		owner.Name, owner.ContractedSlots = m.Owners[index].Name, m.Owners[index].ContractedSlots
		owner.Connected, owner.Round = run.mesh.IsConnected(index), peer.Round
		if index == s.config.Owner {
			owner.Connected, owner.Round = true, engineStatus.Round
		} else if peer.Awaited {
			status.WaitingFor = append(status.WaitingFor, owner.Name)
		}
		if !owner.Connected && phase != operator.PhaseReady {
			// A log that has stopped cannot record that the owner's seat is silent.
			owner.WorkersUp, owner.Slots = 0, 0
		}
		owner.LagRounds = engineStatus.QuorumRound - min(owner.Round, engineStatus.QuorumRound)
		status.Owners = append(status.Owners, owner)
	}
	return status
}

func convertOwnerStatus(owner *scheduler.OwnerStatus) *devicev1.OwnerStatus {
	status := &devicev1.OwnerStatus{
		WorkersUp: uint32(owner.UpWorkerCount), WorkersEnrolled: uint32(owner.WorkerCount), Slots: uint32(owner.Slots),
		OpenRuns: uint64(owner.RunCount), OpenCostMs: uint64(owner.OpenWork.CostMs), OpenJobs: uint64(owner.OpenWork.JobCount),
		EvidenceCount: owner.EvidenceCount, Throttled: owner.Throttled,
	}
	for index, scoreMilli := range owner.ScoreMilli {
		status.Standing = append(status.Standing, &devicev1.Standing{Score: float64(scoreMilli) / 1000, Suspect: owner.Suspects[index]})
	}
	return status
}
