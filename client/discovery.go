package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// This file asks the seats for an owner's relays.

// errNoRelayList is the result of a seat that runs, but cannot tell whether the log has gone on without it.
var errNoRelayList = errors.New("the seat lists no relays")

// relayReply is one seat's answer. A seat of a release without relays lists none.
type relayReply struct {
	seat   record.Owner
	relays []record.Endpoint
	err    error
}

// fetchRelays returns the relays that the seat of owner lists. If that is late or fails, it returns those that
// record.VoteQuorum other seats list. If too few have answered, the error is errNoRelayList or that of the last seat.
func (c *Client) fetchRelays(owner record.Owner, seed uint32) (_ []record.Endpoint, err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	firstReply, markReply := context.WithCancel(ctx)
	defer markReply()
	defer cancel()
	query, replies := relayprotocol.RelayQuery{Owner: owner, Seed: seed}, make(chan relayReply, record.OwnerCount)
	askSeat := func(seat record.Owner) { calls.Go(func() { replies <- c.askForRelays(ctx, seat, query) }) }
	// Many clients that start at once make every handshake late. So until a seat has replied, each timeout of a new one adds only one seat.
	isNew := c.roundTrip.get() == 0
	askSeat(owner)
	calls.Go(func() {
		for index, offset := range rand.Perm(record.OwnerCount - 1) {
			wait, endWait := c.withTimeout(firstReply, initialTimeout<<max(index-1, 0))
			if index == 0 || isNew {
				<-wait.Done()
			}
			endWait()
			askSeat((owner + 1 + record.Owner(offset)) % record.OwnerCount)
		}
	})
	var lists [][]record.Endpoint
	var emptyCount int
	for range record.OwnerCount {
		switch reply := <-replies; {
		case reply.err == nil && reply.seat == owner:
			return reply.relays, nil
		case reply.err == nil:
			if lists = append(lists, reply.relays); len(reply.relays) == 0 {
				emptyCount++
			}
		case !errors.Is(err, errNoRelayList):
			err = reply.err
		}
		if agreed := listAgreedRelays(lists); len(agreed) > 0 || emptyCount >= record.VoteQuorum || len(lists) >= record.Quorum {
			return agreed, nil
		}
		markReply()
	}
	if len(lists) >= record.VoteQuorum {
		return nil, nil
	}
	return nil, err
}

func (c *Client) askForRelays(ctx context.Context, seat record.Owner, query relayprotocol.RelayQuery) relayReply {
	if ctx.Err() != nil {
		return relayReply{seat: seat, err: ctx.Err()}
	}
	conn, err := c.dialSeat(ctx, seat, relayprotocol.DiscoveryProtocol)
	if errors.Is(err, transport.ErrUnknownProtocol) {
		return relayReply{seat: seat}
	} else if err != nil {
		return relayReply{seat: seat, err: err}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	relays, err := relayprotocol.FetchRelays(conn, query)
	if err != nil && ctx.Err() == nil {
		err = errNoRelayList
	}
	return relayReply{seat, c.filterRelays(query.Owner, relays), err}
}

// filterRelays keeps the workers of owner whose addresses that owner may announce, and each of them once.
func (c *Client) filterRelays(owner record.Owner, relays []record.Endpoint) (valid []record.Endpoint) {
	for _, relay := range relays {
		if relay.Worker.Owner == owner && !slices.Contains(valid, relay) && c.GetManifest().Owners[owner].ValidateWorkerAddress(relay.Address) == nil {
			valid = append(valid, relay)
		}
	}
	return valid
}

// listAgreedRelays returns the relays that are in record.VoteQuorum of lists, and so in that of an honest seat.
func listAgreedRelays(lists [][]record.Endpoint) (agreed []record.Endpoint) {
	counts := map[record.Endpoint]int{}
	for _, relay := range slices.Concat(lists...) {
		if counts[relay]++; counts[relay] == record.VoteQuorum {
			agreed = append(agreed, relay)
		}
	}
	return agreed
}

// headLookupInterval spaces a device's calls of pollHead while no seat lists its relays.
const headLookupInterval = 10 * time.Second

// startHeadLookup takes the device's logged requests to the seats, which can prove them without a list of relays. A new request stays,
// since a seat would log it before its upload. The caller holds the shard's mutex.
func (d *Device) startHeadLookup() {
	s := d.shard
	if len(d.unacked) == 0 || !d.unacked[0].resumed && d.unacked[0].sentAt.IsZero() || s.now < d.relay.nextLookupAt {
		return
	}
	d.relay.nextLookupAt = s.now + headLookupInterval
	s.startGoroutine(func() {
		c := s.client
		ctx, cancel := context.WithTimeout(c.ctx, headLookupInterval)
		defer cancel()
		releaseSlot := c.acquireReadWindow(ctx, record.OwnerCount*proofBytes)
		newest, _, err := c.pollHead(ctx, d.identity, d.id, 1) // Even with an error, newest is in the log.
		releaseSlot(err == nil)
		s.lock()
		defer s.unlock()
		if d.relay.loggedSequence = max(d.relay.loggedSequence, newest.sequence); d.state == stateRelaying && len(d.unacked) > 0 && !d.unacked[0].mayRelay() {
			d.restartSending()
		}
	})
}
