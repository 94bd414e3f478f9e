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
	// overdraftFactor is the multiple of the limit from which a run that exceeds its cost stops its owner's other offers.
	overdraftFactor = 2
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

// computePrice returns what an offer of known reserves.
func (known *replicaRun) computePrice() time.Duration {
	return max(known.cost+time.Duration(known.request.InputBytes)*pricePerInputByte, minPrice)
}

// computeCharge returns what the owner of known owes for it. That is the price, until the run has taken longer than its cost or has really ended.
func (known *replicaRun) computeCharge() time.Duration {
	switch {
	case !known.holdsCredit || known.hasEnded && known.inputAt == 0 && !known.hasStarted:
		return 0
	case known.hasEnded && !known.isRunning && known.vote == nil:
		return known.computePrice() - known.cost + known.runTime
	}
	return known.computePrice() + max(known.runTime-known.cost, 0)
}

func (c *credit) isAvailable(owner record.Owner) bool { return c.debts[owner] < c.limit }

// updateCharge follows each change of computeCharge. The debt may exceed the limit, so that a job of any cost can pass.
func (c *credit) updateCharge(known *replicaRun) {
	charge := known.computeCharge()
	c.addDebt(known.getOwner(), charge-known.charge)
	known.charge = charge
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
func (c *credit) earn(known *replicaRun) {
	c.addDebt(known.getOwner(), -known.computePrice()/earningDivisor)
}

func (c *credit) addDebt(owner record.Owner, amount time.Duration) {
	c.debts[owner] = max(c.debts[owner]+amount, 0)
}

// Execution identifies one call of a kernel, which may outlast its task.
type Execution struct{ run *replicaRun }

// StartExecution reports that the job's kernel starts. The caller passes the result to FinishExecution.
func (p *Replica) StartExecution(requestDigest record.Digest) Execution {
	known := p.byDigest[requestDigest]
	if known != nil {
		known.hasStarted, known.isRunning = true, true
	}
	return Execution{known}
}

// FinishExecution reports that the kernel has returned, with or without an output. runTime excludes its suspensions and the worker's pauses.
func (p *Replica) FinishExecution(execution Execution, runTime time.Duration) {
	known := execution.run
	if known == nil {
		return
	}
	known.isRunning, known.runTime = false, known.runTime+runTime
	p.credit.updateCharge(known)
	if known.holdsCredit && known.runTime > known.cost && p.credit.debts[known.getOwner()] >= overdraftFactor*p.credit.limit {
		p.holdWaitingRuns(known.getOwner())
	}
}

// holdWaitingRuns withdraws the credit from the runs of owner that have not started, since their prices may be as far too low.
func (p *Replica) holdWaitingRuns(owner record.Owner) {
	for _, known := range p.runs {
		if known.getOwner() != owner || !known.holdsCredit || known.hasStarted || known.hasEnded || known.vote != nil || known.listedAt != 0 {
			continue
		}
		p.countRun(known, -1)
		known.holdsCredit, known.isHeld, known.isPending = false, true, true
		p.countRun(known, 1)
		p.credit.updateCharge(known)
		p.emit(AcceptRun{Request: known.request, RequestDigest: known.requestDigest, Relay: known.relay})
		p.requestProof(known)
	}
}
