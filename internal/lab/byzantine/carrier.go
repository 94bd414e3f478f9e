package byzantine

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A rival's relay keeps only a carrier that has won a race. So the carrier serves it in every other honestPeriod.
	honestPeriod = 250 * time.Millisecond
	// releaseInterval leaves most blocks to the seat's real entries.
	releaseInterval = 50 * time.Millisecond
	// expiryMarginMs covers releaseInterval and a commit.
	expiryMarginMs = 200
	// maxHeldDeliveries bounds the memory, and maxReleasedDeliveries a payload.
	maxHeldDeliveries     = 1 << 16
	maxReleasedDeliveries = 32
)

// heldDelivery enters a block at the log time dueMs, past the carrier's own checks.
type heldDelivery struct {
	dueMs   uint64
	batch   payload.RelayBatch
	votes   []payload.Vote
	cause   *behavior
	variant string
}

// faultyCarrier implements carrier.Interceptor.
type faultyCarrier struct {
	seat                                       *faultySeat
	censor, hold, replay, ignore, lieAboutTime *behavior
	equivocate, withhold, delay                *behavior
	needRequests                               []*behavior

	mutex sync.Mutex
	held  []heldDelivery // guarded by mutex
	// expiresNext alternates the variants of hold_batches. It is guarded by mutex.
	expiresNext bool
}

func newFaultyCarrier(s *faultySeat) *faultyCarrier {
	return &faultyCarrier{
		seat: s, censor: s.newBehavior(faults.Censor), hold: s.newBehavior(faults.HoldBatches), replay: s.newBehavior(faults.ReplayBatches),
		ignore: s.newBehavior(faults.IgnoreRelays), lieAboutTime: s.newBehavior(faults.LieAboutTime), needRequests: s.listRequestBehaviors(),
		equivocate: s.newBehavior(faults.Equivocate), withhold: s.newBehavior(faults.WithholdBlocks), delay: s.newBehavior(faults.DelayBlocks),
	}
}

// selectBehavior returns one of the behaviors that apply to a delivery of relay, or nil.
func (c *faultyCarrier) selectBehavior(relay record.WorkerID, delivery event) *behavior {
	var candidates []*behavior
	if relay.Owner == c.seat.Owner || time.Now().UnixNano()/int64(honestPeriod)%2 == 0 {
		candidates = append(candidates, c.hold, c.ignore)
	}
	if delivery.key%2 == 0 || !slices.ContainsFunc(c.needRequests, (*behavior).isActive) {
		candidates = append(candidates, c.censor)
	}
	if candidates = slices.DeleteFunc(candidates, func(b *behavior) bool { return b.findFault(delivery) == nil }); len(candidates) == 0 {
		return nil
	}
	return candidates[rand.IntN(len(candidates))]
}

// InterceptDelivery implements carrier.Interceptor.
func (c *faultyCarrier) InterceptDelivery(relay record.WorkerID, delivery *relayprotocol.Delivery, take func()) {
	defer take()
	draw := event{key: rand.Uint64(), affectedOwners: []record.Owner{relay.Owner}}
	if delivery.Batch != nil && c.replay.findFault(draw) != nil {
		c.holdDelivery(c.replay, delivery)
	}
	switch selected := c.selectBehavior(relay, draw); {
	case selected == c.ignore && len(delivery.Votes) > 0:
		c.ignore.countVariant("dropped_votes")
		delivery.Votes = nil
	case selected == nil || delivery.Batch == nil:
	case selected == c.ignore:
		c.ignore.countVariant("unanswered_batch")
		delivery.Tags = nil
	default:
		if selected == c.hold {
			c.holdDelivery(c.hold, delivery)
		} else {
			c.censor.countVariant("request")
		}
		delivery.Batch, delivery.Tags = nil, nil
	}
}

// holdDelivery keeps a replay for both sides of the batch's expiry, and a held batch for each in turn.
func (c *faultyCarrier) holdDelivery(cause *behavior, delivery *relayprotocol.Delivery) {
	expiryMs, votes := delivery.Batch.ExpiryMs, slices.Clone(delivery.Votes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.held) >= maxHeldDeliveries {
		return
	}
	if cause == c.replay || !c.expiresNext {
		c.held = append(c.held, heldDelivery{max(expiryMs, expiryMarginMs) - expiryMarginMs, *delivery.Batch, votes, cause, "before_expiry"})
	}
	if cause == c.replay || c.expiresNext {
		c.held = append(c.held, heldDelivery{expiryMs + 1, *delivery.Batch, votes, cause, "after_expiry"})
	}
	c.expiresNext = c.expiresNext != (cause == c.hold)
}

// run proposes the held deliveries.
func (c *faultyCarrier) run(ctx context.Context) {
	for (c.hold.isConfigured() || c.replay.isConfigured()) && precisetimer.SleepUnlessCanceled(ctx, releaseInterval) {
		var clockMs uint64
		c.seat.backend.ReadScheduler(func(state *scheduler.Scheduler) { clockMs = state.GetClockMs() })
		due, entries := c.takeDueDeliveries(clockMs), new(payload.Payload)
		for _, held := range due {
			entries.RelayBatches, entries.Votes = append(entries.RelayBatches, held.batch), append(entries.Votes, held.votes...)
		}
		if len(due) > 0 && c.seat.injectPayload(entries.Append(nil)) {
			for _, held := range due {
				held.cause.countVariant(held.variant)
			}
		}
	}
}

// takeDueDeliveries discards the due ones that exceed a payload.
func (c *faultyCarrier) takeDueDeliveries(clockMs uint64) (due []heldDelivery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.held = slices.DeleteFunc(c.held, func(held heldDelivery) bool {
		if held.dueMs <= clockMs && len(due) < maxReleasedDeliveries {
			due = append(due, held)
		}
		return held.dueMs <= clockMs
	})
	return due
}

// EditClock implements carrier.Interceptor. A relay with a far future would sign batches that never expire, and one with
// a far past only expired ones.
func (c *faultyCarrier) EditClock(clock *relayprotocol.Clock) {
	if period := uint64(time.Now().Unix() / 20); c.lieAboutTime.findFault(event{key: period}) != nil {
		clock.TimeMs = period % 2 * codec.MaxSafeInteger
		c.lieAboutTime.countVariant("carrier_clock")
	}
}
