package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

func isLiar(id record.WorkerID) bool { return id.Owner == 2 || id.Owner == 5 }

func TestRelaySendsEachInputOnce(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.inputBytes = largeInputBytes
		p.submitSteadily(jobCount)
		latencies := p.runUntilIdle()
		require.Less(t, latencies[jobCount-1], maxTimelyLatency)
		require.Equal(t, []any{jobCount, Stats{}}, []any{p.sentInputCount, p.relay.GetStats()})
	})
}

// The view of the seat shows nothing, so the relay learns all by itself.
func TestJobsPassTwoOwnersThatAcceptAndDelay(t *testing.T) {
	const count = 10 * jobCount
	for name, model := range map[string]workerModel{
		"withholds votes":    {withholdsVotes: true},
		"withholds receipts": {withholdsReceipts: true},
		"does not forward":   {forwardingDelay: time.Minute},
		"forwards late":      {forwardingDelay: 15 * time.Millisecond},
		"does not read":      {inputDelay: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(p *port) {
				p.inputBytes, p.getWorker = largeInputBytes, func(id record.WorkerID) workerModel {
					if isLiar(id) {
						return model
					}
					return workerModel{}
				}
				p.submitSteadily(count)
				latencies := p.runUntilIdle()
				require.Len(t, latencies, count)
				require.Less(t, latencies[count*9/10], maxTimelyLatency)
				require.Less(t, latencies[count*99/100], maxTimelyLatency+minInputTimeout)
				require.Less(t, latencies[count-1], 4*(runDuration+minVoteTimeout+maxTimelyLatency))
				require.Less(t, p.sentInputCount, count*9/8)
			})
		})
	}
}

// runAdaptiveAttack lets two owners delay each transfer by timeoutPercent of the relay's present timeout. It returns that timeout's peak as a multiple of its first value.
func (p *port) runAdaptiveAttack(count int, timeoutPercent int, newModel func(delay time.Duration) workerModel) (latencies []time.Duration, timeoutFactor float64) {
	getTimeout := func() time.Duration { return minInputTimeout + p.relay.hedger.inputLag.getTimeout() }
	initialTimeout := getTimeout()
	p.inputBytes, p.getWorker = largeInputBytes, func(id record.WorkerID) workerModel {
		if timeoutFactor = max(timeoutFactor, float64(getTimeout())/float64(initialTimeout)); isLiar(id) {
			return newModel(getTimeout() * time.Duration(timeoutPercent) / 100)
		}
		return workerModel{}
	}
	p.submitSteadily(count)
	latencies = p.runUntilIdle()
	return latencies, timeoutFactor
}

func newSlowForwarder(delay time.Duration) workerModel { return workerModel{forwardingDelay: delay} }

func TestForwarderThatStaysJustBelowTheTimeoutIsAvoided(t *testing.T) {
	const count = 5 * jobCount
	var longestP99 time.Duration
	forEachSeed(t, func(p *port) {
		latencies, _ := p.runAdaptiveAttack(count, 90, newSlowForwarder)
		require.Len(t, latencies, count)
		require.Less(t, latencies[count*9/10], maxTimelyLatency)
		require.Less(t, latencies[count*99/100], maxTimelyLatency+2*minInputTimeout)
		require.Less(t, p.sentInputCount, count*115/100)
		longestP99 = max(longestP99, latencies[count*99/100])
	})
	var violation error
	if longestP99 >= maxTimelyLatency {
		violation = fmt.Errorf("the p99 of added latency is %v, expected under %v", longestP99, maxTimelyLatency)
	}
	knownbug.ExpectFailure(t, "RP2", violation)
}

func TestHonestReplicasRarelyDependOnASlowForwarder(t *testing.T) {
	const count = 5 * jobCount
	for _, timeoutPercent := range []int{95, 200} {
		exposedCount := 0
		forEachSeed(t, func(p *port) {
			p.runAdaptiveAttack(count, timeoutPercent, newSlowForwarder)
			exposedCount += p.exposedCount
			require.Less(t, p.sentInputCount, count*115/100, "timeoutPercent %d", timeoutPercent)
		})
		require.Less(t, exposedCount, seedCount*count/100, "timeoutPercent %d", timeoutPercent)
	}
}

func TestTwoOwnersCannotLengthenTheTimeout(t *testing.T) {
	var longestFactor float64
	forEachSeed(t, func(p *port) {
		_, factor := p.runAdaptiveAttack(5*jobCount, 90, func(delay time.Duration) workerModel { return workerModel{inputDelay: delay} })
		longestFactor = max(longestFactor, factor)
	})
	require.Less(t, longestFactor, 5.0)
	var violation error
	if longestFactor > 1 {
		violation = fmt.Errorf("the input timeout grew by a factor of %.1f", longestFactor)
	}
	knownbug.ExpectFailure(t, "RP1", violation)
}

func TestJobsAvoidASlowWorkerAndReturnToIt(t *testing.T) {
	forEachSeed(t, func(p *port) {
		isSlow, slowRunCount, laterRunCount := true, 0, 0
		p.inputBytes, p.getWorker = largeInputBytes, func(id record.WorkerID) (model workerModel) {
			if isSlow && id.Index == 0 && (id.Owner == 1 || id.Owner == 4) {
				model.inputDelay = 200 * time.Millisecond
			}
			return model
		}
		p.schedule(10*time.Second, func() { isSlow = false })
		p.submitSteadily(10 * jobCount)
		latencies := p.runUntilIdle()
		for _, j := range p.jobs {
			if j.acceptedBy[record.WorkerID{Owner: 1}] && j.submittedAt < 10*time.Second {
				slowRunCount++
			} else if j.acceptedBy[record.WorkerID{Owner: 1}] {
				laterRunCount++
			}
		}
		require.Less(t, slowRunCount, 20)
		require.Greater(t, laterRunCount, 200)
		require.Less(t, latencies[len(latencies)-1], 150*time.Millisecond, "a late input is hedged before the run")
	})
}

func TestRelayAvoidsWhatItsSiblingsHaveObserved(t *testing.T) {
	sibling, p := newPort(t, 1), newPort(t, 2)
	sibling.getWorker = func(id record.WorkerID) workerModel { return workerModel{withholdsVotes: isLiar(id)} }
	sibling.submitSteadily(50)
	sibling.runUntilIdle()
	p.relay.HandleObservations(p.now, sibling.observations.TakeSums())
	p.submitSteadily(50)
	p.runUntilIdle()
	require.Zero(t, p.runCounts[2]+p.runCounts[5])
}

// Every other run is late on every owner, so that no placement helps. The hedges that end a job soon are free, and
// their number varies with the seed, so the limit is on the mean.
func TestHedgesStayWithinTheirBudget(t *testing.T) {
	const count = 5 * jobCount
	var hedgeCount float64
	forEachSeed(t, func(p *port) {
		p.inputBytes, p.getWorker = largeInputBytes, func(id record.WorkerID) workerModel {
			return workerModel{inputDelay: time.Duration(id.Owner) * time.Duration(p.random.IntN(3)/2) * time.Second / 4}
		}
		p.submitSteadily(count)
		require.Len(t, p.runUntilIdle(), count)
		hedgeCount += float64(p.relay.GetStats().Hedges)
	})
	require.InDelta(t, count/16, hedgeCount/seedCount, count/16)
}

func TestSpareRunsHideAWithheldVote(t *testing.T) {
	p := newPort(t, 1)
	p.relay.ExtraReplicaCount, p.getWorker = 2, func(id record.WorkerID) workerModel { return workerModel{withholdsVotes: isLiar(id)} }
	p.submitSteadily(jobCount)
	require.Less(t, p.runUntilIdle()[jobCount-1], maxTimelyLatency)
	require.Zero(t, p.relay.GetStats().Hedges)
}

func TestHeldRunGetsItsProofUnasked(t *testing.T) {
	p := newPort(t, 1)
	p.getVerdict = func(record.WorkerID, *relayprotocol.PeerMessage) relayprotocol.Verdict { return relayprotocol.Held }
	p.inputBytes = largeInputBytes
	j := p.submit("a", 0)
	require.Len(t, p.runUntilIdle(), 1)
	require.ElementsMatch(t, j.loggedWorkers, p.provenWorkers)
	require.Equal(t, 2, p.sentInputCount, "a worker forwards nothing without credit")
}

func TestJobsPassTwoOwnersThatOverstateTheirWaits(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.getVerdict = func(id record.WorkerID, offer *relayprotocol.PeerMessage) relayprotocol.Verdict {
			if isLiar(id) && !offer.MayQueue {
				return relayprotocol.Busy
			}
			return relayprotocol.Accepted
		}
		p.getWorker = func(id record.WorkerID) workerModel { return workerModel{withholdsVotes: isLiar(id)} }
		p.submitSteadily(jobCount)
		require.Less(t, p.runUntilIdle()[jobCount-1], maxTimelyLatency)
	})
}

func TestOneForgedVoteHedgesTheOwnersOpenRuns(t *testing.T) {
	p := newPort(t, 1)
	p.relay.HandleObservations(p.now, relayprotocol.Observations{{Worker: record.WorkerID{Owner: 2}, RunCount: 5000}})
	p.getWorker = func(id record.WorkerID) workerModel { return workerModel{forges: isLiar(id)} }
	var later []*modelJob
	for index := range 25 {
		p.schedule(time.Duration(index)*time.Millisecond, func() {
			if j := p.submit("a", 0); index >= 15 {
				later = append(later, j)
			}
		})
	}
	p.runUntilIdle()
	require.Positive(t, p.relay.GetStats().Hedges)
	for _, j := range later {
		require.GreaterOrEqual(t, len(slices.DeleteFunc(slices.Clone(j.loggedWorkers), isLiar)), record.VoteQuorum)
	}
}

func TestHeldRunGetsNoInputIfTheLogRefusesTheJob(t *testing.T) {
	p := newPort(t, 1)
	p.getVerdict = func(record.WorkerID, *relayprotocol.PeerMessage) relayprotocol.Verdict { return relayprotocol.Held }
	p.seats[0].denies, p.inputBytes = true, largeInputBytes
	j := p.submit("a", 0)
	p.runUntilIdle()
	require.Equal(t, []any{refusedOnly, 0}, []any{j.answers, p.sentInputCount})
}
