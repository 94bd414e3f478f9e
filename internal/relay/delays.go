package relay

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file estimates the delay that each worker adds to a job: its replies, its transfers and the lateness of its votes. For a worker of
// the relay's own owner, that is its delay as a relay. An owner's relays pool their observations through its seat, which only adds them up.

const (
	// ReportInterval spaces a relay's observations, and the sums that a seat returns.
	ReportInterval = 100 * time.Millisecond
	// delayMemory is the time constant of the sums. A worker that is avoided gets no samples, so it is tried again after a few of those.
	delayMemory = 2 * time.Second
	// priorRunCount runs at its owner's delay are added to those of a worker, and as many without a delay for that owner's mean.
	priorRunCount = 4
	// maxDelaySample covers the repetition of a costly run. maxMeanDelay keeps that from excluding a worker for long.
	maxDelaySample = 5 * time.Second
	maxMeanDelay   = 500 * time.Millisecond
)

// Pool sums observations by worker. Its zero value is empty.
type Pool struct {
	sums map[record.WorkerID]relayprotocol.Observation
}

// Add ignores further workers beyond relayprotocol.MaxObservations.
func (p *Pool) Add(observations ...relayprotocol.Observation) {
	if p.sums == nil {
		p.sums = map[record.WorkerID]relayprotocol.Observation{}
	}
	for _, added := range observations {
		if sum, isKnown := p.sums[added.Worker]; isKnown || len(p.sums) < relayprotocol.MaxObservations {
			p.sums[added.Worker] = relayprotocol.Observation{
				Worker: added.Worker, RunCount: sum.RunCount + added.RunCount, DelayMicroseconds: sum.DelayMicroseconds + min(added.DelayMicroseconds, math.MaxUint32-sum.DelayMicroseconds),
			}
		}
	}
}

// TakeSums empties p.
func (p *Pool) TakeSums() relayprotocol.Observations {
	defer clear(p.sums)
	return slices.SortedFunc(maps.Values(p.sums), func(a, b relayprotocol.Observation) int {
		return cmp.Or(cmp.Compare(a.Worker.Owner, b.Worker.Owner), cmp.Compare(a.Worker.Index, b.Worker.Index))
	})
}

type delaySum struct{ runCount, delay float64 }

func (s *delaySum) getMean(prior time.Duration) time.Duration {
	return min(time.Duration((s.delay+priorRunCount*float64(prior))/(s.runCount+priorRunCount)), maxMeanDelay)
}

type ownerDelays struct {
	workers []delaySum
	// total is the sum over workers, and meanSum that over their means.
	total   delaySum
	meanSum time.Duration
}

type delayTable struct {
	owners    [record.OwnerCount]ownerDelays
	decayedAt time.Duration
	// pooledUntil is viewTimeout after the last sums of the own seat.
	pooledUntil time.Duration
	// unreported holds the own observations until reportAt, which is 0 without any.
	unreported Pool
	reportAt   time.Duration
}

func (t *delayTable) advanceTo(now time.Duration) {
	if now-t.decayedAt < ReportInterval {
		return
	}
	factor := math.Exp(-float64(now-t.decayedAt) / float64(delayMemory))
	for owner := range t.owners {
		known := &t.owners[owner]
		known.total, known.meanSum = delaySum{factor * known.total.runCount, factor * known.total.delay}, 0
		for index, sum := range known.workers {
			known.workers[index] = delaySum{factor * sum.runCount, factor * sum.delay}
			known.meanSum += known.workers[index].getMean(0)
		}
	}
	t.decayedAt = now
}

func (t *delayTable) addObservation(now time.Duration, added relayprotocol.Observation) {
	t.advanceTo(now)
	known := &t.owners[added.Worker.Owner]
	worker := findOrAppend(&known.workers, int(added.Worker.Index))
	known.meanSum -= worker.getMean(0)
	for _, sum := range [...]*delaySum{&known.total, worker} {
		sum.runCount += float64(added.RunCount)
		sum.delay += float64(added.DelayMicroseconds) * float64(time.Microsecond)
	}
	known.meanSum += worker.getMean(0)
}

// getOwnerDelay returns the mean over the owner's workers that are up. So one slow worker says little about the others, and several say much.
func (r *Relay) getOwnerDelay(owner record.Owner) time.Duration {
	return min(r.delays.owners[owner].meanSum/time.Duration(max(r.Directory.upCounts[owner], 1)), maxMeanDelay)
}

func (r *Relay) getWorkerDelay(id record.WorkerID) time.Duration {
	return r.delays.findWorker(id).getMean(r.getOwnerDelay(id.Owner))
}

func (t *delayTable) findWorker(id record.WorkerID) *delaySum {
	return findOrAppend(&t.owners[id.Owner].workers, int(id.Index))
}

// recordDelay counts a run once, with its transfer. Its other delays, and those of failed offers, have a runCount of 0.
func (r *Relay) recordDelay(id record.WorkerID, runCount uint32, delay time.Duration) {
	r.recordObservation(relayprotocol.Observation{Worker: id, RunCount: runCount, DelayMicroseconds: uint32(min(delay, maxDelaySample).Microseconds())})
}

func (r *Relay) recordObservation(observation relayprotocol.Observation) {
	r.delays.addObservation(r.now, observation)
	if r.delays.unreported.Add(observation); r.delays.reportAt == 0 {
		r.delays.reportAt = r.now + ReportInterval
	}
}

func (r *Relay) reportDelays() {
	r.delays.reportAt = 0
	r.emit(SendToSeat{Seat: r.Directory.owner, Observations: r.delays.unreported.TakeSums()})
	r.reviewDoubts()
}

// HandleObservations takes the sums from the own seat. They repeat this relay's own, which so count twice.
func (r *Relay) HandleObservations(now time.Duration, observations relayprotocol.Observations) {
	r.delays.pooledUntil = now + viewTimeout
	for _, added := range observations {
		if r.Directory.FindWorker(added.Worker) != nil {
			r.delays.addObservation(now, added)
		}
	}
	r.now = now
	r.reviewDoubts()
}
