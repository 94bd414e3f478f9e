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
	// maxAckAge is the age up to which an ack repays an offer. It exceeds the life of an offer without one.
	maxAckAge = 10 * time.Second
	// confirmationRetention exceeds maxAckAge by what the clocks of the log and of a seat may differ.
	confirmationRetention = 6 * maxAckAge
)

// Credit is a replica's account of the work that it does on the word of each owner's relays. Time does not refill it.
type Credit struct {
	limit time.Duration
	debts [record.OwnerCount]time.Duration
	// confirmed holds two generations of the request digests that Confirm has taken. The first began at rotatedAt.
	confirmed [2]map[record.Digest]struct{}
	rotatedAt time.Duration
}

// NewCredit returns the Credit of a worker with slotCount slots.
func NewCredit(slotCount int) Credit { return Credit{limit: time.Duration(slotCount) * creditPerSlot} }

func computePrice(request *record.Request) time.Duration {
	return max(time.Duration(request.CostMs)*time.Millisecond+time.Duration(request.InputBytes)*pricePerInputByte, minPrice)
}

// Acquire charges the offer of request, unless its owner's credit is spent. A job above the whole credit still passes.
func (c *Credit) Acquire(request *record.Request) bool {
	debt := &c.debts[request.JobID.Device.Owner]
	if *debt >= c.limit {
		return false
	}
	*debt += computePrice(request)
	return true
}

// Refund undoes Acquire, for an offer that the log has confirmed or that has cost nothing.
func (c *Credit) Refund(request *record.Request) { c.repay(request, computePrice(request)) }

// Confirm reports whether this is the first sign that the log has named this worker for the job. A relay can offer a logged
// job again and repeat its ack, which must repay nothing. now is a monotonic time.
func (c *Credit) Confirm(now time.Duration, requestDigest record.Digest) (isFirst bool) {
	if c.confirmed[0] == nil || now-c.rotatedAt >= confirmationRetention {
		c.confirmed, c.rotatedAt = [...]map[record.Digest]struct{}{{}, c.confirmed[0]}, now
	}
	_, isInCurrent := c.confirmed[0][requestDigest]
	_, isInPrevious := c.confirmed[1][requestDigest]
	c.confirmed[0][requestDigest] = struct{}{}
	return !isInCurrent && !isInPrevious
}

// IsRecentAck reports whether Credit.Confirm would still remember an earlier use of ack.
func (r *Relay) IsRecentAck(now time.Duration, ack *record.Ack) bool {
	logTimeMs, isKnown := r.carriers.estimateLogTimeMs(now)
	return isKnown && ack.Checkpoint.Checkpoint.ClockMs+uint64(maxAckAge.Milliseconds()) >= logTimeMs
}

// Earn follows each run for which the log has named this worker, offered or not.
func (c *Credit) Earn(request *record.Request) {
	c.repay(request, computePrice(request)/earningDivisor)
}

func (c *Credit) repay(request *record.Request, amount time.Duration) {
	debt := &c.debts[request.JobID.Device.Owner]
	*debt = max(*debt-amount, 0)
}
