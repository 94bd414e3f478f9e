package seat

import (
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

// isolationTimeout is how long a restarted seat must lack a working quorum before it serves proofs, as a stalled seat does.
const isolationTimeout = 3 * time.Second

var verdictStaleKeys = intake.Verdict{Code: intake.Refused, RetryAfter: 500 * time.Millisecond, Reason: "the seat has yet to catch up with the log"}

// keyGate keeps a seat that has just started from accepting a key whose revocation it has yet to apply.
type keyGate struct {
	isOpen atomic.Bool
	// Only the goroutine of runMonitor uses the rest.
	hasCaughtUp, hasLostState bool
	isolationTime             time.Time
	// lastPosition is the quorum round and the applied commit index at the last call of canCatchUp.
	lastPosition [2]uint64
}

// startProgress is what a keyGate needs to know of the seat.
type startProgress struct {
	phase operator.Phase
	// lacksKnownRecords is true while the seat's own files, or the proof of a later epoch, are ahead of its state.
	lacksKnownRecords bool
	// hasQuorum is true while a quorum is connected, and the seat can catch up with it.
	hasQuorum bool
}

func (g *keyGate) applyProgress(progress startProgress, now time.Time) {
	g.hasCaughtUp = g.hasCaughtUp || progress.phase == operator.PhaseReady || progress.phase == operator.PhaseStalled
	g.hasLostState = g.hasLostState || progress.phase == operator.PhaseRecovering
	if g.isolationTime.IsZero() || g.hasLostState || progress.lacksKnownRecords || progress.hasQuorum {
		g.isolationTime = now
	}
	g.isOpen.Store(g.hasCaughtUp || now.Sub(g.isolationTime) >= isolationTimeout)
}

// canCatchUp reports whether the seat is advancing toward readiness, or knows that its peers are ahead.
// A connection shows neither: the peer may be recovering, silent, or cut off from the others.
func (g *keyGate) canCatchUp(status *engine.Status) bool {
	if !status.Resumed {
		// Without a fence, the seat resumes within recovery.GracePeriod or lacks the answers for it.
		return status.FenceRound != 0 || status.FetchingSnapshot
	}
	previousPosition := g.lastPosition
	g.lastPosition = [2]uint64{status.QuorumRound, status.AppliedIndex}
	return !status.CaughtUp || g.lastPosition != previousPosition
}

func (s *seat) countConnectedPeers(run *epochRun) (peerCount int) {
	for owner := range record.Owner(record.OwnerCount) {
		if owner != s.config.Owner && run.mesh.IsConnected(owner) {
			peerCount++
		}
	}
	return peerCount
}

func (s *seat) getStartProgress(run *epochRun, phase operator.Phase) startProgress {
	m, seatCount := run.config.Manifest, 1+s.countConnectedPeers(run)
	status := run.engine.GetStatus()
	return startProgress{
		phase: phase, hasQuorum: seatCount >= record.Quorum && s.monitor.keys.canCatchUp(&status),
		lacksKnownRecords: !status.Replayed || s.state.GetHeight() < s.ledger.GetLastHeight() || m.GetLatest() != m,
	}
}

// GetPrincipalKey knows no key while the gate is closed. The seat is not ready then, so the API refuses the read.
func (b deviceBackend) GetPrincipalKey(principal record.Principal) (record.PublicKey, bool) {
	if !b.seat.monitor.keys.isOpen.Load() {
		return record.PublicKey{}, false
	}
	return b.State.GetPrincipalKey(principal)
}

// Submit refuses a logged request too while the gate is closed, since its signature authorizes a read.
func (b deviceBackend) Submit(requests []intake.Request) []intake.Verdict {
	wasOpen := b.seat.monitor.keys.isOpen.Load()
	verdicts := b.Intake.Submit(requests)
	for index := range verdicts {
		if !wasOpen && verdicts[index].Code == intake.Logged {
			verdicts[index] = verdictStaleKeys
		}
	}
	return verdicts
}
