package epochs

import (
	"context"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// pollTimeout bounds one round of PollSeats. It covers three round trips of 2 s.
	pollTimeout = 8 * time.Second
	// quorumGrace is how long a round waits for further seats after record.Quorum have answered.
	quorumGrace = 300 * time.Millisecond
)

// Client exchanges the epoch proofs of Manifest with seats.
type Client struct {
	Manifest *manifest.Manifest
	Network  transport.Network
}

// Answer is a Hello with the TLS key of its sender.
type Answer struct {
	Hello
	Key record.PublicKey
}

// ExchangeProofs exchanges proofs with whichever server has address.
func (c Client) ExchangeProofs(ctx context.Context, address string) (answer Answer, err error) {
	conn, err := transport.DialUnpinned(ctx, c.Network, address, Protocol)
	if err != nil {
		return answer, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	answer.Key, _ = conn.GetPeerKey()
	answer.Hello, err = ExchangeProofs(ctx, conn, c.Manifest, Hello{})
	return answer, err
}

// PollSeats exchanges proofs with all seats, until that yields no further epoch. It returns the Hello of
// each seat of the newest epoch that answered under its TLS key.
func (c Client) PollSeats(ctx context.Context) map[record.Owner]Hello {
	for {
		latest := c.Manifest.GetLatest()
		answers := c.pollAddresses(ctx, latest)
		if latest != c.Manifest.GetLatest() {
			continue
		}
		hellos := map[record.Owner]Hello{}
		for seat, owner := range latest.Owners {
			if hello, found := answers[owner.SeatTLSKey]; found {
				hellos[record.Owner(seat)] = hello
			}
		}
		return hellos
	}
}

// PollSeats is Client.PollSeats for m over TCP.
func PollSeats(ctx context.Context, m *manifest.Manifest) map[record.Owner]Hello {
	return Client{Manifest: m, Network: transport.TCP{}}.PollSeats(ctx)
}

// pollAddresses also tries the founding manifest's addresses, which a user can edit if all seats have moved.
func (c Client) pollAddresses(ctx context.Context, latest *manifest.Manifest) map[record.PublicKey]Hello {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	addresses := map[string]bool{}
	for seat, owner := range latest.Owners {
		addresses[owner.SeatAddress], addresses[latest.FindEpoch(0).Owners[seat].SeatAddress] = true, true
	}
	var group sync.WaitGroup
	var mutex sync.Mutex
	answers := map[record.PublicKey]Hello{}
	for address := range addresses {
		group.Go(func() {
			answer, err := c.ExchangeProofs(ctx, address)
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if answers[answer.Key] = answer.Hello; len(answers) == record.Quorum {
				time.AfterFunc(quorumGrace, cancel)
			}
		})
	}
	group.Wait()
	return answers
}
