package upgrade

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Protocol is the ALPN name under which a seat sends one frame with its Announcement. It is the same under
// all rules from version 2 on.
const Protocol = "tallyport-rules/1"

// ConvertedProtocol is Protocol for a seat that has converted the base which it announces. No other seat serves it.
const ConvertedProtocol = "tallyport-converted/1"

const (
	kindAnnouncement     = 1
	maxAnnouncementBytes = 64
	queryTimeout         = 3 * time.Second
	// logInterval separates repeated warnings.
	logInterval = 10 * time.Second
)

// Announcement is what a seat says about its rules.
type Announcement struct {
	RulesVersion uint16
	// Settled is whether the seat applies these rules above BaseHeight, or is able to.
	Settled    bool
	BaseHeight uint64
}

// Code lists the fields.
func (a *Announcement) Code(c *codec.Codec) {
	c.Uint16(&a.RulesVersion)
	c.Bool(&a.Settled)
	c.Uint64(&a.BaseHeight)
}

// String describes the seat. The zero value stands for one that did not answer.
func (a Announcement) String() string {
	switch {
	case a.RulesVersion == 0:
		return "unreachable"
	case a.RulesVersion != manifest.RulesVersion:
		return fmt.Sprintf("runs rules version %d", a.RulesVersion)
	case !a.Settled:
		return "not settled"
	}
	return fmt.Sprintf("settled on height %d", a.BaseHeight)
}

// GetAnnouncement returns what the seat tells its peers.
func (d *Directory) GetAnnouncement() Announcement {
	return Announcement{RulesVersion: d.Rules.Version, Settled: d.Obstacle == nil, BaseHeight: d.Rules.BaseHeight}
}

// ServeAnnouncement sends the seat's newest announcement. It may run concurrently with Upgrade.
func (d *Directory) ServeAnnouncement(ctx context.Context, conn *transport.Conn) {
	d.published.Load().ServeConn(ctx, conn)
}

// ServeConn is the transport.Handler of Protocol. It needs no credential.
func (a Announcement) ServeConn(ctx context.Context, conn *transport.Conn) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if conn.Send(kindAnnouncement, codec.Append(nil, &a)) == nil {
		_ = conn.Flush(ctx) // The client asks again.
	}
}

// queryPeer returns the zero Announcement after a failure.
func queryPeer(ctx context.Context, peers *statesync.Client, protocol string, peer record.Owner) (announcement Announcement) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	owner := &peers.Manifest.Owners[peer]
	conn, err := transport.Dial(ctx, peers.Network, owner.SeatAddress, protocol, peers.TLSKey, owner.SeatTLSKey)
	if errors.Is(err, transport.ErrUnknownProtocol) {
		return Announcement{RulesVersion: 1}
	} else if err != nil {
		return Announcement{}
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, body, err := conn.Receive(maxAnnouncementBytes); err != nil || codec.Decode(body, &announcement) != nil {
		return Announcement{}
	}
	return announcement
}

// queryPeers asks, in parallel, the other seats that isSkipped does not select.
func queryPeers(ctx context.Context, peers *statesync.Client, protocol string, isSkipped func(record.Owner) bool) (answers [record.OwnerCount]Announcement) {
	var group sync.WaitGroup
	for peer := range record.Owner(record.OwnerCount) {
		if peer != peers.Owner && !isSkipped(peer) {
			group.Go(func() { answers[peer] = queryPeer(ctx, peers, protocol, peer) })
		}
	}
	group.Wait()
	return answers
}

// ReportRefusedPeers logs each disconnected peer whose rules or base differ from own, until ctx ends. The mesh
// refuses such a peer during the TLS handshake, before it knows who that is.
func ReportRefusedPeers(ctx context.Context, peers *statesync.Client, own Announcement, isConnected func(record.Owner) bool) {
	for ; ctx.Err() == nil; precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(logInterval)) {
		for peer, answer := range queryPeers(ctx, peers, Protocol, isConnected) {
			// An amendment also changes the base. The seat that is behind then catches up by itself.
			if answer.Settled && (answer.BaseHeight > own.BaseHeight || answer.RulesVersion == own.RulesVersion && peers.Manifest.Epoch > 0) {
				continue
			}
			if answer.RulesVersion != 0 && answer.RulesVersion != own.RulesVersion || answer.Settled && answer != own {
				peers.Logger.Warn("refusing a seat with other rules; its owner must restart it with a build of the rules in force",
					"peer", peers.Manifest.Owners[peer].Name, "peer_state", answer.String(), "rules_version", own.RulesVersion, "base_height", own.BaseHeight)
			}
		}
	}
}
