package revocation

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// maxProposalsPerSecond lets each owner spend 1.25% of a seat's request budget.
const maxProposalsPerSecond = 5

// Server is a seat's side. Set every exported field before its first use.
type Server struct {
	Manifest *manifest.Manifest
	// ReadScheduler calls read under a shared lock.
	ReadScheduler func(read func(*scheduler.Scheduler))
	// Queue takes a revocation for the next block.
	Queue func(payload.SignedRevocation)
	// IsReady is false while the seat's state may be stale.
	IsReady func() bool

	limitersOnce sync.Once
	limiters     [record.OwnerCount]*rate.Limiter
}

// ServeConn is the transport.Handler of Protocol.
func (s *Server) ServeConn(ctx context.Context, conn *transport.Conn) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var signed payload.SignedRevocation
	if receiveValue(conn, &signed) == nil && conn.Send(frameKind, codec.Append(nil, s.takeRevocation(&signed))) == nil {
		_ = conn.Flush(ctx) // The owner asks again.
	}
}

func (s *Server) takeRevocation(signed *payload.SignedRevocation) *answer {
	revocation := &signed.Revocation
	if !s.IsReady() {
		return &answer{reason: "the seat is not ready"}
	} else if !s.Manifest.GetLatest().VerifySeatSignature(revocation.Owner, revocation, signed.Signature) {
		return &answer{reason: "the signature is not that of the owner's current seat signing key"}
	}
	result, hasEffect := new(answer), false
	s.ReadScheduler(func(state *scheduler.Scheduler) {
		for _, target := range revocation.Targets {
			principal := revocation.GetPrincipal(target)
			key, isKnown := state.FindPrincipalKey(principal)
			isKnown = isKnown && state.CheckEnrollment(&record.Enrollment{Principal: principal}) == nil
			result.states = append(result.states, keyState{isKnown, key == record.PublicKey{}, state.GetRevision(principal)})
			hasEffect = hasEffect || state.IsRevocable(revocation, target)
		}
	})
	if hasEffect && s.getLimiter(revocation.Owner).Allow() {
		s.Queue(*signed)
	}
	return result
}

func (s *Server) getLimiter(owner record.Owner) *rate.Limiter {
	s.limitersOnce.Do(func() {
		for index := range s.limiters {
			s.limiters[index] = rate.NewLimiter(maxProposalsPerSecond, maxProposalsPerSecond)
		}
	})
	return s.limiters[owner]
}
