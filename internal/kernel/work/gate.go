package work

import (
	"context"
	"sync"
	"time"
)

// Gate suspends a run at its next Yield. The zero value lets it run.
type Gate struct {
	mutex sync.Mutex
	// resumed is nil unless the run is suspended.
	resumed       chan struct{}
	suspendedAt   time.Time
	suspendedTime time.Duration
	// suspended is nil unless NotifySuspension awaits the next Suspend.
	suspended chan struct{}
}

type gateKey struct{}

// WithGate returns a context for a run that gate controls.
func WithGate(ctx context.Context, gate *Gate) context.Context {
	return context.WithValue(ctx, gateKey{}, gate)
}

// Suspend makes Yield wait. Calls to Suspend and Resume must alternate.
func (g *Gate) Suspend() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.resumed, g.suspendedAt = make(chan struct{}), time.Now()
	if g.suspended != nil {
		close(g.suspended)
		g.suspended = nil
	}
}

// Resume lets a suspended run continue.
func (g *Gate) Resume() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	close(g.resumed)
	g.resumed = nil
	g.suspendedTime += time.Since(g.suspendedAt)
}

// Yield waits while the run of ctx is suspended, and returns the error of ctx.
func Yield(ctx context.Context) error {
	if gate, found := ctx.Value(gateKey{}).(*Gate); found {
		gate.mutex.Lock()
		resumed := gate.resumed
		gate.mutex.Unlock()
		if resumed != nil {
			select {
			case <-resumed:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// NotifySuspension returns a channel that is closed once the run of ctx is suspended, for a run that blocks
// instead of computing. Only the channel of the latest call is notified.
func NotifySuspension(ctx context.Context) <-chan struct{} {
	gate, found := ctx.Value(gateKey{}).(*Gate)
	if !found {
		return nil
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	suspended := make(chan struct{})
	if gate.resumed != nil {
		close(suspended)
	} else {
		gate.suspended = suspended
	}
	return suspended
}

// GetSuspendedTime returns the total length of the ended suspensions of the run of ctx.
func GetSuspendedTime(ctx context.Context) time.Duration {
	gate, found := ctx.Value(gateKey{}).(*Gate)
	if !found {
		return 0
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return gate.suspendedTime
}
