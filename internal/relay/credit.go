package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// creditPerSlot is the slot time that one owner's offers may hold before the log has named this worker for them.
	creditPerSlot = time.Second
	// minPrice bounds the number of open offers.
	minPrice = 5 * time.Millisecond
	// pricePerInputByte is the time of a byte on a gigabit link.
	pricePerInputByte = 8 * time.Nanosecond
	// Each logged run repays 1/earningDivisor of its price beyond that price, which covers the offers that honest
	// failures leave unlogged. It is also the most that an owner can use outside the log.
	earningDivisor = 16
	// maxProofAge is the age up to which a proof repays an offer. It exceeds the life of an offer without one.
	maxProofAge = 10 * time.Second
	// confirmationRetention exceeds maxProofAge by what the clocks of the log and of a seat may differ.
	confirmationRetention = 6 * maxProofAge
)

// credit is a replica's account of the work that it does on the word of each owner's relays. Time does not refill it.
type credit struct {
	limit time.Duration
	debts [record.OwnerCount]time.Duration
	// confirmed holds two generations of the request digests that confirm has taken. The first began at rotatedAt.
	confirmed [2]map[record.Digest]struct{}
	rotatedAt time.Duration
}

func newCredit(slotCount int) credit { return credit{limit: time.Duration(slotCount) * creditPerSlot} }

func getCost(request *record.Request) time.Duration {
	return time.Duration(request.CostMs) * time.Millisecond
}

func computePrice(request *record.Request) time.Duration {
	return max(getCost(request)+time.Duration(request.InputBytes)*pricePerInputByte, minPrice)
}

func (c *credit) isAvailable(owner record.Owner) bool { return c.debts[owner] < c.limit }

// charge may exceed the limit, so that a job of any cost can pass.
func (c *credit) charge(request *record.Request) {
	c.debts[request.JobID.Device.Owner] += computePrice(request)
}

// confirm reports whether this is the first sign that the log has named this worker for the job. A relay can offer a logged
// job again and repeat its proof, which must repay nothing.
func (c *credit) confirm(now time.Duration, requestDigest record.Digest) (isFirst bool) {
	if c.confirmed[0] == nil || now-c.rotatedAt >= confirmationRetention {
		c.confirmed, c.rotatedAt = [...]map[record.Digest]struct{}{{}, c.confirmed[0]}, now
	}
	_, isInCurrent := c.confirmed[0][requestDigest]
	_, isInPrevious := c.confirmed[1][requestDigest]
	c.confirmed[0][requestDigest] = struct{}{}
	return !isInCurrent && !isInPrevious
}

// isRecentProof reports whether credit.confirm would still remember an earlier use of the proof.
func (r *Relay) isRecentProof(now time.Duration, proof *record.Inclusion) bool {
	logTimeMs, isKnown := r.carriers.estimateLogTimeMs(now)
	return isKnown && proof.Checkpoint.Checkpoint.ClockMs+uint64(maxProofAge.Milliseconds()) >= logTimeMs
}

// earn follows each run for which the log has named this worker, offered or not.
func (c *credit) earn(request *record.Request) {
	c.repay(request, computePrice(request)/earningDivisor)
}

func (c *credit) repay(request *record.Request, amount time.Duration) {
	debt := &c.debts[request.JobID.Device.Owner]
	*debt = max(*debt-amount, 0)
}
