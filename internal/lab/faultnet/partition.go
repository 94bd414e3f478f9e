package faultnet

import (
	"context"
	"net"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Partitioned is a seat's transport.Network under partition faults. Only the dialing end of a
// connection knows its peer, so that end holds both directions.
type Partitioned struct {
	transport.Network
	// links holds the network to each seat, by address.
	links      map[string]transport.Network
	directions []*Network
}

// NewPartitioned wraps inner for the seat of owner. list holds the faults of all processes.
func NewPartitioned(inner transport.Network, m *manifest.Manifest, owner record.Owner, list []faults.Fault, traceDuration time.Duration) *Partitioned {
	p := &Partitioned{Network: inner, links: map[string]transport.Network{}}
	all := faults.Target{Kind: faults.TargetAll}
	addDirection := func(inner transport.Network, from, to record.Owner) *Network {
		var isolations []faults.Fault
		for _, fault := range list {
			if fault.CutsLink(from, to) {
				isolations = append(isolations, faults.Fault{AtMs: fault.AtMs, DurationMs: fault.DurationMs, Action: faults.Isolate, Target: all})
			}
		}
		direction := New(inner, faults.NewSchedule(isolations, all, traceDuration))
		direction.passesReads, direction.passesWrites = from == owner, to == owner
		p.directions = append(p.directions, direction)
		return direction
	}
	for peer := range record.Owner(record.OwnerCount) {
		p.links[m.Owners[peer].SeatAddress] = addDirection(addDirection(inner, owner, peer), peer, owner)
	}
	return p
}

// SetStart fixes the instant of the trace's offset 0.
func (p *Partitioned) SetStart(start time.Time) {
	for _, direction := range p.directions {
		direction.schedule.SetStart(start)
	}
}

// GetCount returns how many dials, reads and writes the partitions have held.
func (p *Partitioned) GetCount() (total uint64) {
	for _, direction := range p.directions {
		total += direction.isolatedCount.Load()
	}
	return total
}

// Dial implements transport.Network.
func (p *Partitioned) Dial(ctx context.Context, address string) (net.Conn, error) {
	if link := p.links[address]; link != nil {
		return link.Dial(ctx, address)
	}
	return p.Network.Dial(ctx, address)
}
