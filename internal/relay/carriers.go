package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file chooses the one seat that carries a relay's jobs, which is normally its own. After a timeout, other seats get copies of a few
// requests: a challenge. The carrier goes on unless one of those has a request logged first. So a slow log, which delays all seats alike,
// causes few copies, and a lying challenger delays nothing. The relay returns once the own seat is timely (probe.go).

const (
	minProofTimeout = 25 * time.Millisecond
	// challengeJobCount bounds the requests that a challenger gets after a timeout. It gets one if the last challenge was within stallInterval.
	challengeJobCount = 4
	// stallInterval spaces the challenges from the third in a row. An honest seat has had one by then, so the log itself is slow.
	stallInterval = time.Second
	// The relay returns to its own seat, whose proofs need no verification, after minReturnDelay at the earliest. That doubles
	// whenever it has to leave again within maxReturnDelay, since a seat that is short of cores is timely only without its jobs.
	minReturnDelay = 500 * time.Millisecond
	maxReturnDelay = 16 * time.Second
	// rivalInterval is how long a rival carries the jobs unchallenged. It could otherwise hold them a little longer each time, and so raise the timeout.
	rivalInterval  = 2 * time.Second
	failurePenalty = 30 * time.Second
)

type carriers struct {
	// current is the carrier, unless it is disconnected.
	own, current record.Owner
	seats        [record.OwnerCount]carrier
	// unacked holds the jobs that have gone to a seat.
	unacked jobQueue
	// proofDelay is the time from a request to its ack. sampledAt is the time of its last sample.
	proofDelay delayEstimate
	sampledAt  time.Duration
	// provenSentAt is when the newest request left that the carrier has had logged.
	provenSentAt time.Duration
	// isOverdue is whether a timeout or a denial has caused the last challenge.
	changedAt, challengedAt time.Duration
	isOverdue               bool
	// challengeCount counts those after timeouts since the last proof.
	challengeCount int
	lead           lead
	// ownLag is the mean time by which the own seat's acks follow a rival's.
	ownLag, probedAt time.Duration
	probeCount       int
	// returnDueAt is returnDelay after the relay has left its own seat.
	returnedAt, returnDueAt, returnDelay time.Duration
}

// lead is an ack that seat has delivered after delay, and that the carrier still owes for a request of sentAt. dueAt is 0 without one.
type lead struct {
	seat                 record.Owner
	sentAt, delay, dueAt time.Duration
}

type carrier struct {
	owner       record.Owner
	isConnected bool
	// turnAt orders the challengers. It is the time of the seat's last challenge, or failurePenalty after its last failure.
	turnAt time.Duration
	// logTimeOffset is the seat's estimate of the log time, less the relay's monotonic time, plus offsetBias. It is 0 until known.
	logTimeOffset time.Duration
}

func newCarriers(own record.Owner) carriers {
	created := carriers{own: own, current: own, proofDelay: delayEstimate{mean: 2 * minProofTimeout, minTimeout: minProofTimeout}}
	for seat := range record.Owner(record.OwnerCount) {
		created.seats[seat].owner = seat
	}
	return created
}

// GetAckDelay returns the usual time from a request's departure to its ack.
func (r *Relay) GetAckDelay() time.Duration { return r.carriers.proofDelay.mean }

func (j *job) awaitsAck() bool { return j.ack == nil && !j.hasEnded }

func (c *carriers) isConnected() bool {
	return slices.ContainsFunc(c.seats[:], func(seat carrier) bool { return seat.isConnected })
}

// recordDelivery takes an ack from the seat that has proposed its request.
func (c *carriers) recordDelivery(sentAt, now time.Duration) {
	// A commit brings many acks with almost the same delay, which would hide the deviation between commits.
	if now > c.sampledAt {
		c.sampledAt = now
		c.proofDelay.addSample(now - sentAt)
	}
}

// reviewAck takes each ack of j from seat, before the job does. A carrier may have requests logged in time, and still answer late.
func (r *Relay) reviewAck(j *job, seat record.Owner) {
	c := &r.carriers
	switch sentAt := j.seats[c.current].sentAt; {
	case seat == c.current:
		if c.provenSentAt = max(c.provenSentAt, sentAt); sentAt >= c.lead.sentAt {
			c.lead = lead{}
		}
	case j.ack == nil && c.lead.dueAt == 0 && (c.isChallenger(seat, &j.seats[seat]) || c.current == c.own && j.probe.isAt(seat) && sentAt != 0):
		// The margin allows for the spread of the seats' answers to one commit. It does not follow the carrier's own delay.
		delay := r.now - max(sentAt, j.seats[seat].sentAt)
		c.lead = lead{seat, sentAt, delay, r.now + max(delay/2, minProofTimeout)}
	}
}

// HandleDisconnect reports the end of the connection to seat, and with it of the subscriptions there.
func (r *Relay) HandleDisconnect(now time.Duration, seat record.Owner) {
	r.now = now
	known := &r.carriers.seats[seat]
	if !known.isConnected {
		return
	}
	known.isConnected, known.turnAt = false, now+failurePenalty
	followed := r.listJobs(func(j *job) bool { return j.seats[seat].sentAt != 0 })
	for _, j := range followed {
		j.seats[seat] = subscription{}
	}
	for _, j := range followed {
		r.sendToCarrier(j)
	}
}

// sendToCarrier gives the carrier what it lacks of j, and reports whether it did not carry j yet.
func (r *Relay) sendToCarrier(j *job) (isNew bool) {
	c := &r.carriers
	if !c.seats[c.current].isConnected {
		if candidates := r.listCandidates(1, nil); len(candidates) > 0 {
			r.changeCarrier(candidates[0].owner)
		}
	}
	return r.sendToSeat(j, c.current)
}

func (r *Relay) isOwnSeatTimely() bool {
	return r.carriers.ownLag < returnLag && r.now >= r.carriers.returnDueAt
}

// returnToOwnSeat precedes each new request.
func (r *Relay) returnToOwnSeat() {
	c := &r.carriers
	if c.current != c.own && c.seats[c.own].isConnected && (r.isOwnSeatTimely() || !c.seats[c.current].isConnected) {
		r.changeCarrier(c.own)
	}
}

// reviewCarrier follows each new request. Its copy leaves at the same time, so it shows a carrier that is slow but within the timeout.
func (r *Relay) reviewCarrier(j *job) {
	switch c := &r.carriers; {
	case j.submission == nil:
	case c.current != c.own && r.now-max(c.challengedAt, c.changedAt) >= rivalInterval:
		r.challengeWithJob(j, 1, false)
	case c.current == c.own && c.ownLag > maxOwnLag && r.now-c.challengedAt >= c.proofDelay.getTimeout():
		r.challengeWithJob(j, record.MaxFaultyOwners, false)
	}
}

// challengeLateCarrier follows a timeout of j. It leaves the last challengers the usual time to an ack.
func (r *Relay) challengeLateCarrier(j *job) {
	c := &r.carriers
	oldest, jobCount := c.unacked.findOldest((*job).awaitsAck), challengeJobCount
	elapsed := r.now - max(c.challengedAt, c.changedAt)
	if elapsed < stallInterval {
		jobCount = 1
	}
	if elapsed < c.proofDelay.getTimeout()/2 || c.challengeCount >= record.MaxFaultyOwners && elapsed < stallInterval {
		return
	}
	switch c.challengeCount++; {
	case j.ack != nil && (oldest == nil || c.provenSentAt > j.seats[c.current].votesSentAt):
		r.challengeWithJob(j, record.MaxFaultyOwners, true) // No earlier request shows that the log is late too.
	case oldest != nil:
		for _, seat := range r.startChallenge(record.MaxFaultyOwners, true, nil) {
			for index, count := 0, 0; index < len(c.unacked) && count < jobCount; index++ {
				if next := c.unacked[index]; next.awaitsAck() && r.sendChallenge(next, seat.owner) {
					count++
				}
			}
		}
	}
}

// challengeWithJob also copies the earlier requests of the job's device, without which the log would not take it.
func (r *Relay) challengeWithJob(j *job, seatCount int, isOverdue bool) {
	for _, seat := range r.startChallenge(seatCount, isOverdue, j) {
		for _, earlier := range r.carriers.unacked {
			if j.ack == nil && earlier.awaitsAck() && earlier.getDevice() == j.getDevice() && earlier.Request.JobID.Sequence < j.Request.JobID.Sequence {
				r.sendChallenge(earlier, seat.owner)
			}
		}
		r.sendChallenge(j, seat.owner)
	}
}

// startChallenge returns the challengers.
func (r *Relay) startChallenge(seatCount int, isOverdue bool, j *job) []*carrier {
	challengers := r.listCandidates(seatCount, j)
	for _, seat := range challengers {
		seat.turnAt = max(seat.turnAt+1, r.now)
	}
	r.carriers.challengedAt, r.carriers.isOverdue = r.now, isOverdue
	return challengers
}

func (r *Relay) sendChallenge(j *job, seat record.Owner) (isNew bool) {
	if isNew = r.sendToSeat(j, seat); isNew {
		j.seats[seat].isChallenge, j.seats[seat].isForOutcome = true, j.ack != nil
	}
	return isNew
}

// listCandidates returns up to count other seats whose turn it is, and that have not had j unless that is nil. Among equals, relays start at different seats.
func (r *Relay) listCandidates(count int, j *job) (candidates []*carrier) {
	c, start := &r.carriers, int(r.carriers.own)+int(r.Directory.lastID.Index)
	for offset := range record.OwnerCount {
		seat := &c.seats[(start+offset)%record.OwnerCount]
		if seat.isConnected && seat.owner != c.current && (seat.owner != c.own || r.isOwnSeatTimely()) && (j == nil || j.seats[seat.owner] == subscription{}) {
			candidates = append(candidates, seat)
		}
	}
	getTurn := func(seat *carrier) time.Duration {
		if r.Directory.isAvoidedCarrier(seat.owner) {
			return math.MaxInt64
		}
		return seat.turnAt
	}
	slices.SortStableFunc(candidates, func(a, b *carrier) int { return cmp.Compare(getTurn(a), getTurn(b)) })
	return candidates[:min(len(candidates), count)]
}

// isChallenger reports whether sent is a copy at seat that has challenged the present carrier.
func (c *carriers) isChallenger(seat record.Owner, sent *subscription) bool {
	return sent.isChallenge && sent.sentAt > c.changedAt && c.seats[seat].isConnected
}

// reviewProof follows a job's first ack and its outcome. seat has had it logged, from the copy sent.
func (r *Relay) reviewProof(seat record.Owner, sent *subscription) {
	if r.carriers.challengeCount = 0; r.carriers.isChallenger(seat, sent) {
		r.promoteChallenger(seat)
	}
}

// reviewLead also forgets what the old carrier has added to the timeout.
func (r *Relay) reviewLead() {
	if c := &r.carriers; c.lead.dueAt != 0 && r.now >= c.lead.dueAt && c.seats[c.lead.seat].isConnected {
		c.proofDelay.mean, c.proofDelay.deviation = min(c.proofDelay.mean, c.lead.delay), min(c.proofDelay.deviation, c.lead.delay/2)
		r.promoteChallenger(c.lead.seat)
	}
}

// promoteChallenger puts a carrier that was overdue last in turn. A return to the own seat then needs new probes.
func (r *Relay) promoteChallenger(seat record.Owner) {
	c := &r.carriers
	if c.isOverdue {
		c.seats[c.current].turnAt = r.now + failurePenalty
	}
	if c.current == c.own {
		if c.returnDelay = min(2*c.returnDelay, maxReturnDelay); c.returnDelay == 0 || r.now-c.returnedAt >= maxReturnDelay {
			c.returnDelay = minReturnDelay
		}
		c.ownLag, c.returnDueAt = max(c.ownLag, maxOwnLag), r.now+c.returnDelay
	}
	r.changeCarrier(seat)
}

// changeCarrier gives seat every request without an ack, so that it can take the later ones, and the acked jobs, for their extensions.
// The old carrier keeps what it has, and may still answer.
func (r *Relay) changeCarrier(seat record.Owner) {
	r.carriers.current, r.carriers.changedAt, r.carriers.lead = seat, r.now, lead{}
	if r.stats.CarrierChanges++; seat == r.carriers.own {
		r.carriers.returnedAt = r.now
	}
	for _, j := range r.listJobs(func(j *job) bool { return j.isSent }) {
		if r.sendToSeat(j, seat) && j.proofDueAt != 0 {
			r.awaitProof(j)
			r.updateTimer(j)
		}
	}
}
