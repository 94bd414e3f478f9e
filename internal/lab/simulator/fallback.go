package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/sender"
	"github.com/kaldmark-port/tallyport/record"
)

// This file models a client's exchanges with the seats: discovery, submissions without a relay, and collection. It takes the seats
// in turn at fixed timeouts, where package client measures them.

const (
	// ownSeatWait and discoveryTimeout are those of package client.
	ownSeatWait      = 250 * time.Millisecond
	discoveryTimeout = 10 * time.Second
	seatAckTimeout   = 600 * time.Millisecond
	// maxJobsAtSeats stands for the send window, which keeps the uploads within their deadlines.
	maxJobsAtSeats = 8
	// overdueInterval separates the collections and the offers of an overdue job.
	overdueInterval = time.Second
	// maxTransferTime is how long an upload keeps a further one from starting.
	maxTransferTime = 8 * time.Second
)

type fallback struct {
	seats [record.OwnerCount]*socket
	// watchedJobs is indexed by tag.
	watchedJobs []*job
}

type collection struct {
	// isAtSeats is true once the request goes through the seats.
	isAtSeats, isCollecting bool
	// tag is that of the job's subscriptions at watchedSeats, plus 1.
	tag          uint32
	watchedSeats [record.OwnerCount]bool
	// replicas lists those that may lack the input. An extension that names one again shows that it has lost it.
	replicas []record.Endpoint
	// offers maps the uploads to replicas to their start times.
	offers      map[*transfer]time.Duration
	isDelivered bool
}

// discoverRelays takes the own seat's list, or else the relays that three seats list.
func (c *client) discoverRelays() {
	var lists []relayprotocol.RelayList
	closedCount, isFinished := 0, false
	finish := func(relays []record.Endpoint, hasAnswer bool) {
		if !isFinished {
			isFinished = true
			c.sender.HandleDiscovery(c.getUptime(), relays, hasAnswer)
		}
	}
	finishWithoutRelays := func() { finish(nil, len(lists) >= record.VoteQuorum) }
	askSeat := func(seat record.Owner) {
		c.dial(c.simulation.drawSeatHost(seat), relayQuery{c.owner}, func(message any) {
			relays := *message.(*relayprotocol.RelayList)
			lists = append(lists, relays)
			agreed := slices.DeleteFunc(slices.Clone(relays), func(relay record.Endpoint) bool {
				return seat != c.owner && countMatches(lists, func(list relayprotocol.RelayList) bool { return slices.Contains(list, relay) }) < record.VoteQuorum
			})
			if seat == c.owner || len(agreed) > 0 || len(lists) >= record.Quorum {
				finish(agreed, true)
			}
		}, func() {
			if closedCount++; closedCount == record.OwnerCount {
				finishWithoutRelays()
			}
		})
	}
	askSeat(c.owner)
	c.schedule(ownSeatWait, func() {
		for seat := range record.Owner(record.OwnerCount) {
			if seat != c.owner && !isFinished {
				askSeat(seat)
			}
		}
	})
	c.schedule(discoveryTimeout, finishWithoutRelays)
}

func countMatches[T any](elements []T, matches func(T) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}

func (c *client) countJobsAtSeats() int {
	return countMatches(c.watchedJobs, func(j *job) bool { return j.isAtSeats && !j.hasEnded })
}

func (c *client) moveToSeats(j *job) {
	d := j.device
	if j.isAtSeats, j.history.wasAtSeats = true, true; d.seatDueAt == 0 {
		d.seat = c.owner
		c.scheduleSeatTimeout(d)
	}
	c.watchJob(j, d.seat)
}

// scheduleSeatTimeout sends the requests that are still without an ack to the next seat.
func (c *client) scheduleSeatTimeout(d *device) {
	c.armTimer(&d.seatDueAt, c.getUptime()+seatAckTimeout, func(time.Duration) {
		d.seat = (d.seat + 1) % record.OwnerCount
		for _, j := range d.jobs {
			if j.isAtSeats && j.awaitsAck() {
				c.scheduleSeatTimeout(d)
				c.watchJob(j, d.seat)
			}
		}
	})
}

// watchJob submits j to seat, or collects it there if it has an ack.
func (c *client) watchJob(j *job, seat record.Owner) {
	if j.tag == 0 {
		c.watchedJobs = append(c.watchedJobs, j)
		j.tag = uint32(len(c.watchedJobs))
	}
	query := deviceprotocol.Query{Kind: deviceprotocol.QueryCollect, Tag: j.tag - 1, JobID: j.request.JobID}
	if j.ack != nil {
		query.AckHeight = j.ack.Checkpoint.Checkpoint.Height
	} else {
		query.Kind, query.Request, query.Signature = deviceprotocol.QuerySubmit, &j.request, j.signRequest(seat)
	}
	if !c.seats[seat].isOpen() {
		c.seats[seat] = c.dial(c.simulation.drawSeatHost(seat), sessionGreeting{}, func(message any) { c.handleSeatAnswers(seat, *message.(*deviceprotocol.AnswerBatch)) }, nil)
	}
	j.watchedSeats[seat] = true
	c.seats[seat].send([]deviceprotocol.Query{query})
}

func (c *client) endCollection(j *job) {
	for offer := range j.offers {
		offer.isFinished = true
	}
	for seat, isWatched := range j.watchedSeats {
		if isWatched {
			c.seats[seat].send([]deviceprotocol.Query{{Kind: deviceprotocol.QueryCancel, Tag: j.tag - 1}})
		}
	}
}

func (c *client) handleSeatAnswers(seat record.Owner, answers []deviceprotocol.Answer) {
	s := c.simulation
	answers, areValid := s.restoreAnswers(answers, func(tag uint32) (*record.Request, record.Digest) {
		return &c.watchedJobs[tag].request, c.watchedJobs[tag].digest
	}, true)
	if !areValid {
		s.checker.observeInvalidProof(seat, c.owner)
	}
	for _, answer := range answers {
		switch j := c.watchedJobs[answer.Tag]; {
		case j.hasEnded:
		case answer.Kind == deviceprotocol.AnswerAck && j.ack == nil:
			s.counters["AcksAtSeats"]++
			if c.acceptAck(j, answer.Ack); answer.Ack.Record.Relay != nil && !c.usesSeats {
				c.uploader.startTransfer(answer.Ack.Record.Relay, j.newTransfer(func(status transferStatus) { j.isDelivered = j.isDelivered || status.isDelivered }))
			} else {
				c.offerInput(j)
			}
			c.startCollection(j, c.simulation.computeCost(&j.request)+overdueInterval/2)
		case answer.Kind == deviceprotocol.AnswerExtension && j.ack != nil:
			j.addReplicas(answer.Extension.Record.Replicas)
		case answer.Kind == deviceprotocol.AnswerOutcome && j.ack != nil:
			c.endJob(j, answer.Certificate)
		case answer.Kind == deviceprotocol.AnswerConflict && !j.isFalseConflict(&answer):
			c.endJob(j, nil)
		}
	}
}

func (j *job) addReplicas(replicas []record.Endpoint) {
	for _, replica := range replicas {
		if !slices.Contains(j.replicas, replica) {
			j.replicas = append(j.replicas, replica)
		}
	}
}

// startCollection asks one further seat for the outcome of j in each overdueInterval after delay, and offers the input.
func (c *client) startCollection(j *job, delay time.Duration) {
	if j.isCollecting {
		return
	}
	j.isCollecting = true
	j.addReplicas(j.ack.Record.Replicas)
	var collect func(seat record.Owner)
	collect = func(seat record.Owner) {
		if !j.hasEnded {
			c.watchJob(j, seat)
			c.offerInput(j)
			c.schedule(overdueInterval, func() { collect((seat + 1) % record.OwnerCount) })
		}
	}
	c.schedule(delay, func() { collect(c.owner) })
}

// offerInput uploads to the listed replicas as package client does: the first copy of a streamed input to one at a time, and
// otherwise to three. A failed one waits for the next call.
func (c *client) offerInput(j *job) { c.continueOffers(j, new(len(j.replicas))) }

func (c *client) continueOffers(j *job, remainingCount *int) {
	freeCount := record.VoteQuorum
	if !j.isDelivered && j.request.InputBytes > sender.MaxInlineBytes && !c.usesSeats {
		freeCount = 1
	}
	for offer, startedAt := range j.offers {
		if !offer.isFinished && c.getUptime()-startedAt < maxTransferTime {
			freeCount--
		}
	}
	for ; min(freeCount, *remainingCount, len(j.replicas)) > 0; freeCount-- {
		replica := j.replicas[0]
		offer := j.newTransfer(func(status transferStatus) {
			if j.isDelivered = j.isDelivered || status.isDelivered; status.isFinal && !status.isDelivered {
				j.addReplicas([]record.Endpoint{replica})
			}
			if status.isFinal && !j.hasEnded {
				c.continueOffers(j, remainingCount)
			}
		})
		if j.offers == nil {
			j.offers = map[*transfer]time.Duration{}
		}
		j.replicas, j.offers[offer], offer.noForward, *remainingCount = j.replicas[1:], c.getUptime(), true, *remainingCount-1
		c.uploader.startTransfer(&replica, offer)
	}
}
