package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file chooses the seats that carry a relay's jobs. Normally that is the own seat alone. After a timeout two
// others join a race, and the first to have a request logged remains. The relay returns once the own seat is timely (probe.go).

const (
	minProofTimeout = 25 * time.Millisecond
	// stallInterval spaces the replacements while no seat delivers. One of three rivals is honest and timely, so the log
	// itself is then slow, and further copies would only slow it more.
	stallInterval = time.Second
	// returnInterval spaces the returns to the own seat, whose proofs need no verification.
	returnInterval = time.Second
	// rivalInterval is how long a rival carries the jobs without a race. It could otherwise hold them a little longer each time, and so raise the timeout.
	rivalInterval  = 2 * time.Second
	failurePenalty = 30 * time.Second
	// Three seats check each copy of a job, so the races of an overloaded log would cause ever more. Each job and each
	// second repay this many copies.
	copiesPerJob    = 0.1
	copiesPerSecond = 5
)

type carriers struct {
	own   record.Owner
	seats [record.OwnerCount]carrier
	// unacked holds the jobs that have gone to a seat.
	unacked jobQueue
	// proofDelay is the time from a request to its ack. sampledAt is the time of its last sample.
	proofDelay delayEstimate
	sampledAt  time.Duration
	// provenAt is when a seat last delivered the proof of what it had proposed.
	provenAt, replacedAt time.Duration
	// racedAt is when the last race began.
	racedAt time.Duration
	// copyDebt counts the copies that are not repaid as of repaidAt. earlierCopyDebt is its part from before the last
	// replacement. Only that part delays the next one, since two seats in a row may lie.
	copyDebt, earlierCopyDebt float64
	repaidAt                  time.Duration
	// ownLag is the mean time by which the own seat's acks follow a rival's.
	ownLag, probedAt time.Duration
	probeCount       int
	// returnedAt is when the own seat last became active, and testedAt when testCarriers last sent a copy.
	returnedAt, testedAt time.Duration
}

// offsetBias keeps a known offset positive. The log clock starts at 0 and loses time, so it can be below the relay's.
const offsetBias = time.Duration(1 << 61)

type carrier struct {
	owner                 record.Owner
	isConnected, isActive bool
	// turnAt orders the seats for a race. It is the time of the seat's last one, or failurePenalty after its last failure.
	turnAt time.Duration
	// logTimeOffset is the seat's estimate of the log time, less the relay's monotonic time, plus offsetBias. It is 0 until known.
	logTimeOffset time.Duration
}

func newCarriers(own record.Owner) carriers {
	created := carriers{own: own, proofDelay: delayEstimate{mean: 2 * minProofTimeout, minTimeout: minProofTimeout}}
	for seat := range record.Owner(record.OwnerCount) {
		created.seats[seat].owner = seat
	}
	return created
}

// iterateActive is an iter.Seq over the seats that get new requests and votes.
func (c *carriers) iterateActive(yield func(record.Owner) bool) {
	for seat := range record.Owner(record.OwnerCount) {
		if c.seats[seat].isActive && !yield(seat) {
			return
		}
	}
}

func (c *carriers) findOldestUnacked() *job {
	return c.unacked.findOldest(func(j *job) bool { return j.ack == nil && !j.hasEnded })
}

func (c *carriers) repayCopies(now time.Duration, jobCount int) {
	count := copiesPerJob*float64(jobCount) + copiesPerSecond*(now-c.repaidAt).Seconds()
	c.copyDebt, c.earlierCopyDebt, c.repaidAt = max(c.copyDebt-count, 0), max(c.earlierCopyDebt-count, 0), now
}

func (c *carriers) isConnected() bool {
	return slices.ContainsFunc(c.seats[:], func(seat carrier) bool { return seat.isConnected })
}

func (c *carriers) hasActiveSeat() bool {
	return slices.ContainsFunc(c.seats[:], func(seat carrier) bool { return seat.isActive })
}

// estimateLogTimeMs takes the third-highest clock, which two liars cannot raise above an honest one.
func (c *carriers) estimateLogTimeMs(now time.Duration) (timeMs uint64, isKnown bool) {
	var offsets [record.OwnerCount]time.Duration
	for seat := range c.seats {
		offsets[seat] = c.seats[seat].logTimeOffset
	}
	slices.Sort(offsets[:])
	offset := offsets[record.OwnerCount-record.VoteQuorum]
	if own := c.seats[c.own].logTimeOffset; own != 0 && offsets[record.OwnerCount-record.Quorum] == 0 {
		offset = own // With fewer clocks, two liars could lower it.
	}
	return uint64(max(now+offset-offsetBias, 0).Milliseconds()), offset != 0
}

// recordDelivery takes the ack of a request that seat has proposed. That seat wins any race that it is in, but a rival not
// with a request from before the race.
func (c *carriers) recordDelivery(seat record.Owner, sentAt, now time.Duration) {
	// A commit brings many acks with almost the same delay, which would hide the deviation between commits.
	if now > c.sampledAt {
		c.sampledAt = now
		c.proofDelay.addSample(now - sentAt)
	}
	if c.provenAt = now; c.seats[seat].isActive && (seat == c.own || sentAt >= c.racedAt) {
		c.activateOnly(seat)
	}
}

func (c *carriers) activateOnly(seat record.Owner) {
	for other := range c.seats {
		c.seats[other].isActive = other == int(seat)
	}
}

// HandleClock takes each relayprotocol.Clock of seat. The first of a connection makes the seat usable.
func (r *Relay) HandleClock(now time.Duration, seat record.Owner, timeMs uint64) {
	const maxTimeMs = 1 << 42 // A larger one would overflow.
	known := &r.carriers.seats[seat]
	r.now, known.isConnected, known.logTimeOffset = now, true, time.Duration(min(timeMs, maxTimeMs))*time.Millisecond-now+offsetBias
}

// HandleDisconnect reports the end of the connection to seat, and with it of the subscriptions there.
func (r *Relay) HandleDisconnect(now time.Duration, seat record.Owner) {
	r.now = now
	known := &r.carriers.seats[seat]
	if !known.isConnected {
		return
	}
	known.isConnected, known.isActive, known.turnAt = false, false, now+failurePenalty
	followed := r.listJobs(func(j *job) bool { return j.seats[seat].sentAt != 0 })
	for _, j := range followed {
		j.seats[seat] = subscription{}
	}
	if len(followed) > 0 && !r.carriers.hasActiveSeat() {
		r.replaceCarriers()
	}
	for _, j := range followed {
		r.sendToCarriers(j)
	}
}

// reviewCarriers precedes each new request.
func (r *Relay) reviewCarriers() {
	c := &r.carriers
	c.repayCopies(r.now, 1)
	switch own := &c.seats[c.own]; {
	case own.isConnected && !own.isActive && (c.ownLag < returnLag && r.now-c.returnedAt >= returnInterval && c.copyDebt == 0 || !c.hasActiveSeat()):
		c.activateOnly(c.own)
		c.returnedAt = r.now
		r.resendAwaitingJobs()
	case !c.hasActiveSeat():
		r.replaceCarriers()
	case !own.isActive && r.now-c.racedAt >= rivalInterval && c.copyDebt == 0:
		r.startRace(r.listCandidates(1))
	case own.isActive && c.ownLag > maxOwnLag && c.copyDebt == 0:
		r.replaceCarriers()
		if own.isActive = false; !c.hasActiveSeat() {
			own.isActive = true
		}
	}
}

func (r *Relay) replaceLateCarriers() {
	c := &r.carriers
	c.repayCopies(r.now, 0)
	if c.earlierCopyDebt == 0 && (c.provenAt > c.replacedAt || c.replacedAt == 0) || r.now-max(c.replacedAt, c.provenAt) >= stallInterval {
		r.replaceCarriers()
	} else if c.provenAt <= c.replacedAt && c.countActiveRivals() == record.MaxFaultyOwners {
		r.startRace(r.listCandidates(1)) // The own seat may be down, and both others may lie.
	}
}

// testCarriers follows a timeout. A race copies all waiting jobs, so it has a budget, which a carrier could wait out. A copy
// of only the oldest request needs none. If another seat has that logged first, the carriers are the cause and not the log.
func (r *Relay) testCarriers() {
	c, j := &r.carriers, r.carriers.findOldestUnacked()
	if j == nil || j.submission == nil || j.timeoutCount == 0 || r.now-max(c.testedAt, c.racedAt) < c.proofDelay.getTimeout() {
		return
	}
	for _, candidate := range r.listCandidates(record.OwnerCount) {
		if j.sentCount <= record.VoteQuorum && r.sendToSeat(j, candidate.owner) {
			j.seats[candidate.owner].isTest, c.testedAt, candidate.turnAt = true, r.now, max(candidate.turnAt, r.now)
			return
		}
	}
}

// switchCarrier follows a test that seat has won.
func (r *Relay) switchCarrier(seat record.Owner) {
	c := &r.carriers
	if c.seats[seat].isActive || !c.seats[seat].isConnected {
		return
	}
	c.blameActiveSeats(r.now)
	c.activateOnly(seat)
	r.stats.CarrierChanges++
	r.startRace(nil)
}

// blameActiveSeats puts them last in turn. A return to the own seat then needs new probes.
func (c *carriers) blameActiveSeats(now time.Duration) {
	for seat := range c.iterateActive {
		if c.seats[seat].turnAt = now + failurePenalty; seat == c.own {
			c.ownLag = max(c.ownLag, maxOwnLag)
		}
	}
}

func (c *carriers) countActiveRivals() (count int) {
	for seat := range c.iterateActive {
		if seat != c.own {
			count++
		}
	}
	return count
}

// replaceCarriers activates record.MaxFaultyOwners other seats. The replaced ones keep what they have, and may still answer. The own seat stays in the race.
func (r *Relay) replaceCarriers() {
	c, candidates := &r.carriers, r.listCandidates(record.MaxFaultyOwners)
	if len(candidates) == 0 {
		return
	}
	c.blameActiveSeats(r.now)
	for seat := range c.iterateActive {
		c.seats[seat].isActive = seat == c.own
	}
	c.replacedAt, c.earlierCopyDebt = r.now, c.copyDebt
	r.stats.CarrierChanges++
	r.startRace(candidates)
}

// listCandidates returns up to count seats whose turn it is. Among equals, relays start at different seats.
func (r *Relay) listCandidates(count int) (candidates []*carrier) {
	c, start := &r.carriers, int(r.carriers.own)+int(r.Directory.lastID.Index)
	for offset := range record.OwnerCount {
		if seat := &c.seats[(start+offset)%record.OwnerCount]; seat.isConnected && !seat.isActive && (seat != &c.seats[c.own] || c.ownLag < returnLag) {
			candidates = append(candidates, seat)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *carrier) int { return cmp.Compare(a.turnAt, b.turnAt) })
	return candidates[:min(len(candidates), count)]
}

func (r *Relay) startRace(challengers []*carrier) {
	for _, seat := range challengers {
		seat.isActive, seat.turnAt = true, max(seat.turnAt, r.now)
	}
	r.carriers.racedAt = r.now
	r.resendAwaitingJobs()
}

// resendAwaitingJobs gives a newly active seat every request without an ack, so that it can take the later ones.
func (r *Relay) resendAwaitingJobs() {
	for _, j := range r.listJobs(func(j *job) bool { return j.proofDueAt != 0 }) {
		if r.sendToCarriers(j) {
			r.awaitProof(j)
			r.updateTimer(j)
		}
	}
}
