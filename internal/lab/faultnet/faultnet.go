// Package faultnet applies a process's isolate and delay faults to all its connections.
//
// Isolation holds bytes instead of losing them, as TCP does across a silent partition. The other side
// sees neither data nor a close until the fault ends. One difference remains: the kernel still
// completes incoming TCP handshakes.
package faultnet

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// Network is a transport.Network that follows a schedule.
type Network struct {
	inner    transport.Network
	schedule *faults.Schedule
	// enabled is false for a process without such faults, whose connections are then not wrapped.
	enabled bool
	// passesReads and passesWrites exempt one direction from isolation.
	passesReads, passesWrites   bool
	isolatedCount, delayedCount atomic.Uint64
}

// New wraps inner.
func New(inner transport.Network, schedule *faults.Schedule) *Network {
	return &Network{inner: inner, schedule: schedule, enabled: schedule.Contains(faults.Isolate) || schedule.Contains(faults.Delay)}
}

// GetCounts returns how many dials, reads and writes each action has affected.
func (n *Network) GetCounts() map[faults.Action]uint64 {
	return map[faults.Action]uint64{faults.Isolate: n.isolatedCount.Load(), faults.Delay: n.delayedCount.Load()}
}

// Dial implements transport.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !n.waitWhileIsolated(ctx.Done()) {
		return nil, ctx.Err()
	}
	return n.wrapConn(n.inner.Dial(ctx, address))
}

// Listen implements transport.Network.
func (n *Network) Listen(address string) (net.Listener, error) {
	inner, err := n.inner.Listen(address)
	if err != nil {
		return nil, err
	}
	return &listener{inner, n}, nil
}

type listener struct {
	net.Listener
	network *Network
}

func (l *listener) Accept() (net.Conn, error) { return l.network.wrapConn(l.Listener.Accept()) }

func (n *Network) wrapConn(inner net.Conn, err error) (net.Conn, error) {
	if err != nil || !n.enabled {
		return inner, err
	}
	return newConn(inner, n), nil
}

func (n *Network) isIsolated() bool { return n.schedule.GetRemainingTime(faults.Isolate) > 0 }

// waitWhileIsolated returns false if cancelled is closed during an isolation.
func (n *Network) waitWhileIsolated(cancelled <-chan struct{}) bool {
	for n.isIsolated() {
		n.isolatedCount.Add(1)
		select {
		case <-time.After(n.schedule.GetRemainingTime(faults.Isolate)):
		case <-cancelled:
			return false
		}
	}
	return true
}

// getDelay returns the sum of the active delays.
func (n *Network) getDelay() (total time.Duration) {
	for fault := range n.schedule.ListActive(faults.Delay) {
		total += faults.ConvertMs(fault.DelayMs)
	}
	return total
}
