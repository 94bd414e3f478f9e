// Package faultnet applies a process's isolate, delay and limit_link faults to all its connections.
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
	// A connection gets a wrapper only if the process has a fault that needs it.
	holdsBytes, limitsLink  bool
	sendPacer, receivePacer pacer
	// passesReads and passesWrites exempt one direction from isolation.
	passesReads, passesWrites                 bool
	isolatedCount, delayedCount, limitedCount atomic.Uint64
}

// New wraps inner.
func New(inner transport.Network, schedule *faults.Schedule) *Network {
	return &Network{
		inner: inner, schedule: schedule,
		holdsBytes: schedule.Contains(faults.Isolate) || schedule.Contains(faults.Delay), limitsLink: schedule.Contains(faults.LimitLink),
	}
}

// GetCounts returns how many dials, reads and writes each action has affected.
func (n *Network) GetCounts() map[faults.Action]uint64 {
	return map[faults.Action]uint64{faults.Isolate: n.isolatedCount.Load(), faults.Delay: n.delayedCount.Load(), faults.LimitLink: n.limitedCount.Load()}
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
	return ListenAndWrap(n.inner, address, n.wrapConn)
}

// ListenAndWrap returns a listener of network that passes the results of each Accept through wrapConn.
func ListenAndWrap(network transport.Network, address string, wrapConn func(net.Conn, error) (net.Conn, error)) (net.Listener, error) {
	inner, err := network.Listen(address)
	if err != nil {
		return nil, err
	}
	return &listener{inner, wrapConn}, nil
}

type listener struct {
	net.Listener
	wrapConn func(net.Conn, error) (net.Conn, error)
}

func (l *listener) Accept() (net.Conn, error) { return l.wrapConn(l.Listener.Accept()) }

func (n *Network) wrapConn(socket net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	if n.limitsLink {
		socket = newLimitedConn(socket, n)
	}
	if n.holdsBytes {
		socket = newConn(socket, n)
	}
	return socket, nil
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
