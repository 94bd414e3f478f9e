package cli

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A seat that accepts no connection within initDialTimeout is unreachable, as seats are before the first start.
	initDialTimeout   = 5 * time.Second
	initAnswerTimeout = 30 * time.Second
)

// recordingNetwork records the addresses that have accepted a connection.
type recordingNetwork struct {
	transport.Network
	accepted sync.Map
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, initDialTimeout)
	defer cancel()
	conn, err := n.Network.Dial(ctx, address)
	if err == nil {
		n.accepted.Store(address, true)
	}
	return conn, err
}

// requireUnstartedLog fails if a seat shows that the log has begun, or accepts a connection and then times out.
func requireUnstartedLog(ctx context.Context, m *manifest.Manifest, network transport.Network) error {
	var isLive, hasTimedOut [record.OwnerCount]bool
	var group sync.WaitGroup
	for owner := range record.Owner(record.OwnerCount) {
		group.Go(func() {
			isLive[owner], hasTimedOut[owner] = probeSeat(ctx, m, &recordingNetwork{Network: network}, owner)
		})
	}
	group.Wait()
	const remedy = `join it with "tallyport seat recover"`
	switch m = m.GetLatest(); {
	case isLive != [record.OwnerCount]bool{}:
		return fmt.Errorf("the log is already live, according to the seats of %s; %s", joinOwnerNames(m, isLive), remedy)
	case m.Epoch > 0:
		return fmt.Errorf("the log is already live, since it has enacted epoch %d; %s", m.Epoch, remedy)
	case hasTimedOut != [record.OwnerCount]bool{}:
		return codedError{exitRefused, fmt.Errorf("cannot tell whether the log is live: the addresses of %s accept connections, but gave no answer; "+
			"repeat the command, or if the log has ever run, %s", joinOwnerNames(m, hasTimedOut), remedy)}
	}
	return ctx.Err()
}

func probeSeat(ctx context.Context, m *manifest.Manifest, network *recordingNetwork, owner record.Owner) (isLive, hasTimedOut bool) {
	ctx, cancel := context.WithTimeout(ctx, initAnswerTimeout)
	defer cancel()
	address, startTime := m.GetLatest().Owners[owner].SeatAddress, time.Now()
	// Unlike a status, a proof arrives even from a seat whose keys have changed.
	if _, _ = (epochs.Client{Manifest: m, Network: network}).ExchangeProofs(ctx, address); m.GetLatest().Epoch > 0 {
		return false, false
	}
	if _, hasAccepted := network.accepted.Load(address); !hasAccepted {
		return false, false
	}
	statusClient := client.New(m, client.Options{Dialer: network})
	defer statusClient.Close()
	status, err := statusClient.GetSeatStatus(ctx, owner)
	// A proxy in front of a stopped seat closes the connection at once.
	return err == nil && (status.Round > 0 || status.Height > 0), err != nil && time.Since(startTime) >= probeTimeout
}

func joinOwnerNames(m *manifest.Manifest, isSelected [record.OwnerCount]bool) string {
	var names []string
	for owner, selected := range isSelected {
		if selected {
			names = append(names, m.Owners[owner].Name)
		}
	}
	return strings.Join(names, ", ")
}
