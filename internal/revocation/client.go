package revocation

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	pollInterval = 100 * time.Millisecond
	// unknownRevision makes a revocation a query, since no principal has it.
	unknownRevision = math.MaxUint32
	// honestCount seats include an honest one.
	honestCount = record.MaxFaultyOwners + 1
)

// ErrNoQuorum reports that fewer than record.Quorum seats answer.
var ErrNoQuorum = fmt.Errorf("fewer than %d seats take the revocation", record.Quorum)

// Client is an owner's side.
type Client struct {
	// Manifest is that of the current epoch, and SigningKey the key of Owner's seat in it.
	Manifest   *manifest.Manifest
	Owner      record.Owner
	SigningKey ed25519.PrivateKey
	Network    transport.Network
}

// Counts has the names that are confirmed, by whether they had a key.
type Counts struct{ Changed, Unchanged int }

// Revoke returns once a quorum of seats shows the key of each of names as revoked. It takes the names in groups of
// payload.MaxRevocationTargets, and revokes none of a group that has an unknown name.
func (c Client) Revoke(ctx context.Context, role record.Role, names []string) (counts Counts, _ error) {
	for group := range slices.Chunk(names, payload.MaxRevocationTargets) {
		call := newCall(c.Owner, role, group)
		if err := c.runCall(ctx, call); err != nil {
			return counts, err
		}
		counts.Changed += len(call.hadKey)
		counts.Unchanged += len(group) - len(call.hadKey)
	}
	return counts, nil
}

type seatAnswer struct {
	seat   record.Owner
	states []keyState
	err    error
}

// runCall polls each seat on its own, so that a silent one delays nothing.
func (c Client) runCall(ctx context.Context, call *call) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var signed atomic.Pointer[payload.SignedRevocation]
	signed.Store(c.signRevocation(call.revocation))
	answers := make(chan seatAnswer)
	for seat := range record.Owner(record.OwnerCount) {
		group.Go(func() {
			for delay := time.Duration(0); precisetimer.SleepUnlessCanceled(ctx, delay); delay = pollInterval {
				states, err := c.exchangeRevocation(ctx, seat, signed.Load())
				select {
				case answers <- seatAnswer{seat, states, err}:
				case <-ctx.Done():
				}
			}
		})
	}
	var seatErrors [record.OwnerCount]error
	for quorumTime := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case current := <-answers:
			call.states[current.seat], seatErrors[current.seat] = current.states, current.err
		}
		if call.countAnswers() < record.Quorum {
			if time.Since(quorumTime) > exchangeTimeout {
				return fmt.Errorf("%w:\n%w", ErrNoQuorum, errors.Join(seatErrors[:]...))
			}
			continue
		}
		quorumTime = time.Now()
		if isConfirmed, err := call.reviewAnswers(); isConfirmed || err != nil {
			return err
		}
		if !slices.Equal(call.revocation.Targets, signed.Load().Revocation.Targets) {
			signed.Store(c.signRevocation(call.revocation))
		}
	}
}

func (c Client) signRevocation(revocation payload.Revocation) *payload.SignedRevocation {
	revocation.Targets = slices.Clone(revocation.Targets)
	return &payload.SignedRevocation{Revocation: revocation, Signature: c.Manifest.ID().Sign(c.SigningKey, &revocation)}
}

func (c Client) exchangeRevocation(ctx context.Context, seat record.Owner, signed *payload.SignedRevocation) ([]keyState, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	owner := &c.Manifest.Owners[seat]
	var result answer
	conn, err := transport.Dial(ctx, c.Network, owner.SeatAddress, Protocol, nil, owner.SeatTLSKey)
	if err == nil {
		defer conn.Close()
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		if err = conn.Send(frameKind, codec.Append(nil, signed)); err == nil {
			err = receiveValue(conn, &result)
		}
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("seat of %s: %w", owner.Name, err)
	case len(result.states) != len(signed.Revocation.Targets):
		return nil, fmt.Errorf("seat of %s refuses: %q", owner.Name, result.reason)
	}
	return result.states, nil
}

// call is the state of one group of names.
type call struct {
	revocation payload.Revocation
	// states holds each seat's last answer, or nil.
	states [record.OwnerCount][]keyState
	// hadKey holds the indexes of the targets that an honest seat has shown with a key.
	hadKey map[int]bool
}

func newCall(owner record.Owner, role record.Role, names []string) *call {
	c := &call{revocation: payload.Revocation{Owner: owner, Role: role}, hadKey: map[int]bool{}}
	for _, name := range names {
		c.revocation.Targets = append(c.revocation.Targets, payload.RevocationTarget{Name: name, Revision: unknownRevision})
	}
	return c
}

func (c *call) countAnswers() int {
	return len(c.listRevisions(0, func(keyState) bool { return true }))
}

// listRevisions returns the revisions of the target with index whose states match, highest first.
func (c *call) listRevisions(index int, matches func(keyState) bool) (revisions []uint32) {
	for _, states := range c.states {
		if states != nil && matches(states[index]) {
			revisions = append(revisions, states[index].revision)
		}
	}
	slices.Sort(revisions)
	slices.Reverse(revisions)
	return revisions
}

// reviewAnswers sets the revisions to sign. A key that is revoked already is revoked once more, which voids an
// enrollment that the owner's seat still has in flight.
func (c *call) reviewAnswers() (isConfirmed bool, _ error) {
	isConfirmed, targets := true, slices.Clone(c.revocation.Targets)
	for index := range targets {
		target := &targets[index]
		known := c.listRevisions(index, func(state keyState) bool { return state.isKnown })
		if c.countAnswers()-len(known) >= record.Quorum {
			return false, fmt.Errorf("%s %s is not enrolled", c.revocation.Role, target.Name)
		} else if len(known) < honestCount {
			return false, nil
		}
		if target.Revision == unknownRevision {
			target.Revision = known[honestCount-1]
		}
		if withKey := c.listRevisions(index, func(state keyState) bool { return state.isKnown && !state.isRevoked }); len(withKey) >= honestCount {
			c.hadKey[index], target.Revision = true, max(target.Revision, withKey[honestCount-1])
		}
		revoked := c.listRevisions(index, func(state keyState) bool { return state.isRevoked && state.revision > target.Revision })
		isConfirmed = isConfirmed && len(revoked) >= record.Quorum
	}
	c.revocation.Targets = targets
	return isConfirmed, nil
}
