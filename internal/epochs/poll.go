package epochs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Five retired keys can forge a proof, and a process never replaces one that it has adopted. So it first
// compares those of all seats that answer.

const (
	// pollTimeout bounds one poll. It covers three round trips of 2 s.
	pollTimeout = 8 * time.Second
	// quorumGrace is how long PollSeats waits for further seats after record.Quorum have answered.
	quorumGrace = 300 * time.Millisecond
	// outageGrace replaces quorumGrace for a seat after its start or an outage, while a peer has yet to answer or fail.
	// It covers three round trips of 1 s, and fits once between a job's deadline and its bound of 30 s.
	outageGrace = 3 * time.Second
	// redialInterval separates a seat's dials of a peer that may be restarting.
	redialInterval = 250 * time.Millisecond
)

// poll is one round of exchanges with all known addresses.
type poll struct {
	client Client
	// known is the newest epoch at the start.
	known *manifest.Manifest
	// grace is how long the poll lasts after record.Quorum seats have answered without a new proof.
	grace time.Duration
	// seats maps each dialed address to its seat.
	seats     map[string]record.Owner
	exchanges []exchange
	// failedAddresses holds those whose first exchange has failed.
	failedAddresses []string
	// followsAdoption is true if the previous poll has adopted a proof.
	followsAdoption bool
}

func (c Client) newPoll(grace time.Duration, exchanges ...exchange) *poll {
	return &poll{client: c, known: c.Manifest.GetLatest(), grace: grace, seats: map[string]record.Owner{}, exchanges: exchanges}
}

// run also tries the founding manifest's addresses, which a user can edit if all seats have moved, and those in new proofs.
func (p *poll) run(parent context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(parent, pollTimeout)
	defer cancel()
	uninformed, markInformed := context.WithCancel(ctx)
	defer markInformed()
	incomplete, markComplete := context.WithCancel(ctx)
	defer markComplete()
	client := p.client
	client.Network = silenceLimitingNetwork{client.Network, uninformed.Done()}
	var firstDialCount atomic.Int32
	// firstDialFailures reports the addresses whose results may be delayed by further dials.
	firstDialFailures := make(chan string)
	exchangeProofs := func(address string) exchange {
		dialTime := time.Now()
		result := client.dialAndExchange(ctx, address)
		if firstDialCount.Add(-1); result.err != nil {
			firstDialFailures <- address
		}
		// While a seat waits for silent peers, others may return. Without their answers, a peer that stalls after its
		// first byte holds an informed poll until pollTimeout. Redialing a silent peer would only prolong that poll.
		redialing := incomplete
		if time.Since(dialTime) >= silenceTimeout {
			redialing = uninformed
		}
		for len(client.ownSeats) > 0 && result.Key == (record.PublicKey{}) && firstDialCount.Load() > 0 &&
			precisetimer.SleepUnlessCanceled(redialing, redialInterval) && firstDialCount.Load() > 0 {
			result = client.dialAndExchange(ctx, address)
		}
		return result
	}
	results, pendingCount, startTime := make(chan exchange), 0, time.Now()
	dialSeats := func(m *manifest.Manifest) {
		for seat, owner := range m.Owners {
			if _, isDialed := p.seats[owner.SeatAddress]; !isDialed {
				p.seats[owner.SeatAddress] = record.Owner(seat)
				pendingCount++
				firstDialCount.Add(1)
				group.Go(func() { results <- exchangeProofs(owner.SeatAddress) })
			}
		}
	}
	dialSeats(p.known)
	dialSeats(p.known.FindEpoch(0))
	timer, endTime := time.AfterFunc(pollTimeout, cancel), pollTimeout
	defer timer.Stop()
	for {
		for _, current := range p.exchanges {
			dialSeats(current.offered.GetLatest())
		}
		if pendingCount == 0 {
			break
		}
		if p.isInformed() {
			markInformed()
			if p.countAnswers() >= record.Quorum {
				markComplete()
			}
		}
		endTime = p.computeEndTime(time.Since(startTime), endTime)
		timer.Reset(endTime - time.Since(startTime))
		select {
		case address := <-firstDialFailures:
			p.failedAddresses = append(p.failedAddresses, address)
		case result := <-results:
			p.exchanges = append(p.exchanges, result)
			pendingCount--
		}
	}
	if !errors.Is(parent.Err(), context.Canceled) {
		p.adoptProofs()
	}
	if parent.Err() == nil && p.countAnswers() >= record.Quorum && len(p.listCandidates(p.client.Manifest.GetLatest())) == 0 {
		p.client.RecordContact(startTime)
	}
}

// isInformed reports whether the poll may give up on silent seats. Any process but a seat needs a new proof for that.
//
// A seat needs an honest holder of each offered proof. Without an offer, three peers' answers prove little, since
// the honest one among them may have missed the amendment too. The three other seats must then not all be silent.
func (p *poll) isInformed() bool {
	candidates := p.listCandidates(p.known)
	if len(p.client.ownSeats) == 0 {
		return p.followsAdoption || len(candidates) > 0
	}
	if len(candidates) == 0 {
		return p.countAnswers()-len(p.client.ownSeats) > record.MaxFaultyOwners && p.countPendingPeers(p.failedAddresses) <= record.MaxFaultyOwners
	}
	for len(candidates) > 0 && candidates[0].seatCount > record.MaxFaultyOwners {
		candidates = p.listCandidates(candidates[0].manifest)
	}
	return len(candidates) == 0
}

// countPendingPeers counts the other seats of the known epoch that have no result yet, except those at ignoredAddresses.
func (p *poll) countPendingPeers(ignoredAddresses []string) (pendingCount int) {
	for seat, owner := range p.known.Owners {
		if !slices.Contains(p.client.ownSeats, record.Owner(seat)) && !slices.Contains(ignoredAddresses, owner.SeatAddress) &&
			!slices.ContainsFunc(p.exchanges, func(ended exchange) bool { return ended.address == owner.SeatAddress }) {
			pendingCount++
		}
	}
	return pendingCount
}

// computeEndTime returns when the poll stops waiting. All three times count from its start.
// Three seats with one proof do not end it, since a later answer may show that one of them is a former member.
func (p *poll) computeEndTime(now, previous time.Duration) time.Duration {
	answerCount := p.countAnswers()
	hasOffer, isAdopted, isDisputed := false, true, false
	for candidates := p.listCandidates(p.known); len(candidates) > 0; candidates = p.listCandidates(candidates[0].manifest) {
		if hasOffer = true; !hasEpoch(p.known, candidates[0].manifest) {
			isAdopted, isDisputed = false, isDisputed || !isDecided(candidates)
		}
	}
	switch {
	case !hasOffer && answerCount >= record.Quorum:
		return min(previous, now+p.extendGrace(p.grace))
	case !hasOffer:
		return previous
	case isAdopted:
		return now
	case isDisputed:
		return pollTimeout
	case answerCount >= record.Quorum:
		return min(previous, now+p.extendGrace(quorumGrace))
	}
	return previous
}

// extendGrace returns grace, or outageGrace if the seat may have missed an amendment. Former members, liars and
// other lagging seats can then make a quorum of answers, so that only the pending peers have the enacted proof.
func (p *poll) extendGrace(grace time.Duration) time.Duration {
	if p.client.hasOutage() && p.countPendingPeers(nil) > 0 {
		return outageGrace
	}
	return grace
}

// countAnswers counts the seats, not the addresses, that have answered.
func (p *poll) countAnswers() int {
	seats := map[record.Owner]bool{}
	for _, seat := range p.client.ownSeats {
		seats[seat] = true
	}
	for _, current := range p.exchanges {
		if seat, isSeat := p.seats[current.address]; isSeat && current.err == nil {
			seats[seat] = true
		}
	}
	return len(seats)
}

// countHolders counts the seats that have the proof of m's epoch. An address proves no membership, so a peer counts
// only under a TLS key of its own newest epoch that no offered proof retires.
func (p *poll) countHolders(m *manifest.Manifest) int {
	keys := map[record.PublicKey]bool{}
	for _, current := range p.exchanges {
		if hasEpoch(current.offered, m) && hasSeatTLSKey(current.offered.GetLatest(), current.Key) &&
			!slices.ContainsFunc(p.exchanges, func(other exchange) bool { return isTLSKeyRetired(other.offered, current.Key) }) {
			keys[current.Key] = true
		}
	}
	return len(keys)
}

// candidate is an offered epoch.
type candidate struct {
	manifest  *manifest.Manifest
	seatCount int
}

// hasEpoch reports whether the history of m has the proof of other's epoch, under any signatures.
func hasEpoch(m, other *manifest.Manifest) bool {
	own := m.FindEpoch(other.Epoch)
	return own != nil && own.GetDigest() == other.GetDigest() && (own.Epoch == 0 || own.GetProof().Checkpoint.Checkpoint == other.GetProof().Checkpoint.Checkpoint)
}

// listCandidates returns the offered successors of previous, that of the most seats first.
func (p *poll) listCandidates(previous *manifest.Manifest) (candidates []candidate) {
	for _, current := range p.exchanges {
		next := current.offered.FindEpoch(previous.Epoch + 1)
		if next != nil && hasEpoch(next, previous) && !slices.ContainsFunc(candidates, func(listed candidate) bool { return hasEpoch(listed.manifest, next) }) {
			candidates = append(candidates, candidate{next, p.countHolders(next)})
		}
	}
	slices.SortFunc(candidates, func(first, second candidate) int { return second.seatCount - first.seatCount })
	return candidates
}

// isDecided reports whether no peer contradicts the first candidate, or an honest seat has it, and more seats than any other.
func isDecided(candidates []candidate) bool {
	return len(candidates) == 1 || len(candidates) > 1 && candidates[0].seatCount > max(record.MaxFaultyOwners, candidates[1].seatCount)
}

// adoptProofs adds each next proof that is decided.
func (p *poll) adoptProofs() {
	for {
		latest := p.client.Manifest.GetLatest()
		candidates := p.listCandidates(latest)
		if !isDecided(candidates) {
			return
		}
		if certificate.NewVerifier(latest).AddEpochProof(latest.Epoch+1, codec.Append(nil, candidates[0].manifest.GetProof())) != nil {
			return // Another goroutine has added another proof.
		}
	}
}
