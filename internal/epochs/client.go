package epochs

import (
	"context"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Client exchanges the epoch proofs of Manifest with seats.
type Client struct {
	Manifest *manifest.Manifest
	Network  transport.Network
	// OnOffer, unless nil, is called on another goroutine when a dialed peer has sent its first valid proof.
	OnOffer func()
	// OnCaughtUp, unless nil, is called between two polls if the first has adopted every epoch that a peer announced.
	OnCaughtUp func()

	// ownSeats count as having answered each poll.
	ownSeats []record.Owner
	// contact is nil outside a seat.
	contact *peerContact
}

// Answer is a Hello with the TLS key of its sender.
type Answer struct {
	Hello
	Key record.PublicKey
}

// exchange is the result of one connection.
type exchange struct {
	Answer
	// address is empty for an accepted connection.
	address string
	// offered is a fork of the client's manifest with the peer's valid proofs, also after an error.
	offered *manifest.Manifest
	err     error
}

func (c Client) dialAndExchange(ctx context.Context, address string) exchange {
	result := exchange{address: address, offered: c.Manifest.Fork()}
	conn, err := transport.DialUnpinned(ctx, c.Network, address, Protocol)
	if result.err = err; err != nil {
		return result
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if c.OnOffer != nil {
		offered, ended := result.offered.GetLatest().Superseded(), make(chan struct{})
		defer close(ended)
		go func() {
			select {
			case <-offered:
				c.OnOffer()
			case <-ended:
			}
		}()
	}
	result.Key, _ = conn.GetPeerKey()
	result.Hello, result.err = ExchangeProofs(ctx, conn, result.offered, Hello{})
	return result
}

// ExchangeProofs exchanges proofs with whichever server has address. It asks the seats before it adopts a new one.
func (c Client) ExchangeProofs(ctx context.Context, address string) (Answer, error) {
	result := c.dialAndExchange(ctx, address)
	c.reviewOffer(ctx, result)
	return result.Answer, result.err
}

// ServeProofs is ExchangeProofs for an accepted connection, which it closes.
func (c Client) ServeProofs(ctx context.Context, conn *transport.Conn, own Hello) {
	result := exchange{offered: c.Manifest.Fork()}
	result.Hello, result.err = ExchangeProofs(ctx, conn, result.offered, own)
	_ = conn.Close()
	c.reviewOffer(ctx, result)
}

func (c Client) reviewOffer(ctx context.Context, result exchange) {
	if result.offered.GetLatest().Epoch > c.Manifest.GetLatest().Epoch {
		c.newPoll(0, result).run(ctx)
	}
}

// PollSeats exchanges proofs with all seats, until that yields no further epoch. It returns the Hello of
// each seat of the newest epoch that answered under its TLS key.
func (c Client) PollSeats(ctx context.Context) map[record.Owner]Hello {
	return c.pollUntilLatest(ctx, quorumGrace).collectHellos()
}

// PollQuorum is PollSeats that waits for no more than record.Quorum seats.
func (c Client) PollQuorum(ctx context.Context) map[record.Owner]Hello {
	return c.pollUntilLatest(ctx, 0).collectHellos()
}

func (c Client) pollUntilLatest(ctx context.Context, grace time.Duration) *poll {
	current := c.newPoll(grace)
	for current.run(ctx); current.known != c.Manifest.GetLatest(); current.run(ctx) {
		latestEpoch := c.Manifest.GetLatest().Epoch
		if c.OnCaughtUp != nil && !slices.ContainsFunc(current.exchanges, func(ended exchange) bool { return ended.Epoch > latestEpoch }) {
			c.OnCaughtUp()
		}
		current = c.newPoll(grace)
		current.followsAdoption = true
	}
	return current
}

func (p *poll) collectHellos() map[record.Owner]Hello {
	hellos := map[record.Owner]Hello{}
	for seat, owner := range p.known.Owners {
		for _, result := range p.exchanges {
			if result.err == nil && result.Key == owner.SeatTLSKey {
				hellos[record.Owner(seat)] = result.Hello
			}
		}
	}
	return hellos
}

// PollSeats is Client.PollSeats for m over TCP.
func PollSeats(ctx context.Context, m *manifest.Manifest) map[record.Owner]Hello {
	return Client{Manifest: m, Network: transport.TCP{}}.PollSeats(ctx)
}
