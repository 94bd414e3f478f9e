package client

import (
	"cmp"
	"errors"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A seat is avoided at maxStrikes. Each timely ack takes strikeDecay off its count.
	maxStrikes  = 3
	strikeDecay = 0.05
	// One device tries an avoided seat after each trial interval, which doubles up to its limit. It
	// starts from the minimum again once the seat has served well for avoidanceResetTime.
	minTrialInterval   = 250 * time.Millisecond
	maxTrialInterval   = 4 * time.Second
	avoidanceResetTime = 30 * time.Second
	// forgeryPenalty is the time until the first trial of a seat that sent an invalid proof.
	forgeryPenalty = time.Minute
	// A seat's latency counts as a reference for the others for referenceAge.
	referenceAge = 5 * time.Second
)

var errStrikes = errors.New("other seats served its jobs first")

// seatSet is a set of seats, one bit each.
type seatSet uint8

const allSeats seatSet = 1<<record.OwnerCount - 1

func (s seatSet) contains(seat record.Owner) bool       { return s&(1<<seat) != 0 }
func (s seatSet) withSeat(seat record.Owner) seatSet    { return s | 1<<seat }
func (s seatSet) withoutSeat(seat record.Owner) seatSet { return s &^ (1 << seat) }
func (s seatSet) countSeats() int                       { return bits.OnesCount8(uint8(s)) }

// route is a device's order of preference: its owner's seat, then the others at random, so that the
// devices of a failed seat spread evenly.
type route [record.OwnerCount]record.Owner

func newRoute(own record.Owner) route {
	order := route{own}
	for index, offset := range rand.Perm(record.OwnerCount - 1) {
		order[index+1] = (own + 1 + record.Owner(offset)) % record.OwnerCount
	}
	return order
}

// seatState is what a Client remembers about one seat.
type seatState struct {
	ackLatency latencyEstimate
	strikes    float64
	// cause is why the seat is avoided, or nil. ErrInvalidProof makes it the very last choice.
	cause error
	// changedAt is when the seat was last avoided or restored.
	changedAt                  time.Duration
	trialInterval, nextTrialAt time.Duration
	// silenceCountedUntil is the end of the period that the last counted silence stands for.
	silenceCountedUntil time.Duration
}

// seatHealth is a Client's memory of how the seats have served it. Its mutex is taken after a shard's.
type seatHealth struct {
	manifest  *manifest.Manifest
	logger    *slog.Logger
	roundTrip *roundTripEstimate

	mutex sync.Mutex
	// The rest is guarded by mutex.
	seats [record.OwnerCount]seatState
	// outcomeDelay is the time from an upload to the outcome, less the job's cost.
	outcomeDelay latencyEstimate
	// overloadedUntil is how long, by device owner, a single seat's refusal is believed.
	overloadedUntil [record.OwnerCount]time.Duration
	ackCount        uint64
	budgets         [budgetKindCount]budget
}

// chooseSeat returns the first seat of order outside excluded that is not avoided, or, with
// allowTrial, is due for a trial. Otherwise it returns the best avoided one and false. excluded must
// not hold every seat.
func (h *seatHealth) chooseSeat(order *route, excluded seatSet, allowTrial bool, now time.Duration) (record.Owner, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	fallback, found := order[0], false
	for _, seat := range order {
		switch state := &h.seats[seat]; {
		case excluded.contains(seat):
		case state.cause == nil:
			return seat, true
		case allowTrial && now >= state.nextTrialAt:
			state.scheduleTrial(now)
			return seat, true
		case !found || errors.Is(h.seats[fallback].cause, ErrInvalidProof) && !errors.Is(state.cause, ErrInvalidProof):
			fallback, found = seat, true
		}
	}
	return fallback, false
}

func (s *seatState) scheduleTrial(now time.Duration) {
	s.trialInterval = min(max(2*s.trialInterval, minTrialInterval), maxTrialInterval)
	s.nextTrialAt = now + s.trialInterval
}

// listAvoided returns the avoided seats.
func (h *seatHealth) listAvoided() (avoided seatSet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for seat := range record.Owner(record.OwnerCount) {
		if h.seats[seat].cause != nil {
			avoided = avoided.withSeat(seat)
		}
	}
	return avoided
}

// avoidSeat reports whether seat was in use until now.
func (h *seatHealth) avoidSeat(seat record.Owner, cause error, now time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &h.seats[seat]
	wasInUse := state.cause == nil
	if wasInUse {
		if now-state.changedAt > avoidanceResetTime {
			state.trialInterval = 0
		}
		state.cause, state.changedAt = cause, now
		state.scheduleTrial(now)
		h.logger.Info("avoiding a seat", "seat", h.manifest.GetLatest().Owners[seat].Name, "cause", sanitizeText(cause.Error()))
	}
	if errors.Is(cause, ErrInvalidProof) {
		state.cause, state.nextTrialAt = cause, now+forgeryPenalty
	}
	return wasInUse
}

// addStrike reports whether seat is newly avoided. When more seats seem slow than can be faulty, the
// cause is load, and moving all their jobs would only add to it.
func (h *seatHealth) addStrike(seat record.Owner, now time.Duration) bool {
	h.mutex.Lock()
	h.seats[seat].strikes = min(h.seats[seat].strikes+1, maxStrikes)
	reached, slowCount := h.seats[seat].strikes >= maxStrikes, 0
	for index := range h.seats {
		if errors.Is(h.seats[index].cause, errStrikes) {
			slowCount++
		}
	}
	h.mutex.Unlock()
	return reached && slowCount < record.MaxFaultyOwners && h.avoidSeat(seat, errStrikes, now)
}

// recordSilence reports whether this is the first call for seat within timeoutMargin.
func (h *seatHealth) recordSilence(seat record.Owner, now time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &h.seats[seat]
	if now < state.silenceCountedUntil {
		return false
	}
	state.silenceCountedUntil = now + timeoutMargin
	return true
}

// recordAck notes that seat was the first to ack a request that was sent to it at sentAt. entered
// is true if the request entered the log through that seat: only then is the time a full sample.
func (h *seatHealth) recordAck(seat record.Owner, sentAt, now time.Duration, entered bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ackCount++
	if !entered {
		return
	}
	state := &h.seats[seat]
	timely := now-sentAt < h.computeAckTimeout(seat, now)
	state.ackLatency.addSample(now-sentAt, now)
	if timely {
		state.strikes = max(0, state.strikes-strikeDecay)
	}
	if state.cause != nil && timely && sentAt > state.changedAt {
		state.cause, state.strikes, state.changedAt = nil, maxStrikes-2, now
		h.logger.Info("using a seat again", "seat", h.manifest.GetLatest().Owners[seat].Name)
	}
}

// getAckTimeout returns how long a request may wait at seat.
func (h *seatHealth) getAckTimeout(seat record.Owner, now time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.computeAckTimeout(seat, now)
}

// computeAckTimeout caps the seat's own latency by that of the others, so that a seat cannot raise
// its timeout by answering ever later.
func (h *seatHealth) computeAckTimeout(seat record.Owner, now time.Duration) time.Duration {
	references := make([]time.Duration, 0, record.OwnerCount)
	for other := range h.seats {
		if estimate := h.seats[other].ackLatency; other != int(seat) && estimate.value != 0 && now-estimate.updatedAt < referenceAge {
			references = append(references, estimate.value)
		}
	}
	estimate := h.seats[seat].ackLatency
	if len(references) > 0 {
		slices.Sort(references)
		median := references[len(references)/2]
		estimate.value = min(cmp.Or(estimate.value, median), 2*median)
	}
	return max(estimate.computeTimeout(), timeoutFactor*h.roundTrip.get())
}

// recordLatency adds a sample to one of h's own estimates.
func (h *seatHealth) recordLatency(estimate *latencyEstimate, sample, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	estimate.addSample(sample, now)
}

// getTimeout returns the timeout of one of h's own estimates.
func (h *seatHealth) getTimeout(estimate *latencyEstimate) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return estimate.computeTimeout()
}

// checkOverloaded extends the overload of owner's devices to until, and reports whether it lasts.
func (h *seatHealth) checkOverloaded(owner record.Owner, until, now time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.overloadedUntil[owner] = max(h.overloadedUntil[owner], until)
	return now < h.overloadedUntil[owner]
}

// takeToken reports whether the budget of kind allows one more attempt.
func (h *seatHealth) takeToken(kind budgetKind, now time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.budgets[kind].takeToken(h.ackCount, now)
}

// returnToken refunds an attempt that succeeded.
func (h *seatHealth) returnToken(kind budgetKind) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.budgets[kind].spent--
}
