package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	seedCount       = 8
	jobCount        = 400
	largeInputBytes = 100_000
	// maxTimelyLatency is the added latency of a job that meets no timeout.
	maxTimelyLatency = commitDelay + 10*time.Millisecond
)

var refusedOnly = []deviceprotocol.AnswerKind{deviceprotocol.AnswerRefused}

func forEachSeed(t *testing.T, run func(*port)) {
	for seed := range uint64(seedCount) {
		run(newPort(t, seed))
	}
}

func TestTimelyOwnSeatCarriesEveryJobOnce(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.submitSteadily(jobCount)
		latencies := p.runUntilIdle()
		require.Len(t, latencies, jobCount)
		require.Less(t, latencies[jobCount-1], maxTimelyLatency)
		require.Equal(t, []int{jobCount, jobCount, record.VoteQuorum * jobCount}, []int{p.seats[0].submissionCount, p.countSubmissions(), p.offerCount})
	})
}

// The own seat and the first that the relay turns to fail in the same way, from a random time on.
func TestJobsPassTwoFaultySeats(t *testing.T) {
	for name, makeFaulty := range map[string]func(*port, record.Owner){
		"silent":       func(p *port, seat record.Owner) { p.seats[seat].isSilent = true },
		"slow":         func(p *port, seat record.Owner) { p.seats[seat].extraDelay = 150 * time.Millisecond },
		"answers late": func(p *port, seat record.Owner) { p.seats[seat].answerDelay = time.Second },
		"drops votes":  func(p *port, seat record.Owner) { p.seats[seat].dropsVotes = seat != 0; p.seats[0].isSilent = true },
		"denies":       func(p *port, seat record.Owner) { p.seats[seat].denies = seat != 0; p.seats[0].isSilent = true },
		"disconnects": func(p *port, seat record.Owner) {
			p.seats[seat].isSilent = true
			p.relay.HandleDisconnect(p.now, seat)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(p *port) {
				p.submitSteadily(jobCount)
				p.schedule(time.Duration(p.random.IntN(1000))*time.Millisecond, func() {
					makeFaulty(p, 0)
					makeFaulty(p, 1)
				})
				latencies := p.runUntilIdle()
				require.Len(t, latencies, jobCount)
				require.Less(t, latencies[jobCount*9/10], maxTimelyLatency)
				require.Less(t, latencies[jobCount-1], 300*time.Millisecond)
				require.Less(t, p.countSubmissions(), jobCount*5/4)
			})
		})
	}
}

func TestRelayReturnsToItsOwnSeat(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.seats[0].isSilent = true
		p.schedule(time.Second, func() { p.seats[0].isSilent = false })
		p.submitSteadily(5 * jobCount)
		require.Len(t, p.runUntilIdle(), 5*jobCount)
		require.Zero(t, p.relay.carriers.current)
		require.Greater(t, p.seats[0].submissionCount, 4*jobCount)
	})
}

func TestStalledLogGetsAtMostFourCopies(t *testing.T) {
	forEachSeed(t, func(p *port) {
		const stalledJobCount = 50
		p.stalledUntil = p.now + 900*time.Millisecond
		p.submitSteadily(stalledJobCount)
		require.Len(t, p.runUntilIdle(), stalledJobCount)
		require.LessOrEqual(t, p.countSubmissions(), (1+record.VoteQuorum)*stalledJobCount)
	})
}

// Each pause of the log delays the jobs of all seats beyond the timeout.
func TestStutteringLogGetsFewCopies(t *testing.T) {
	forEachSeed(t, func(p *port) {
		const count = 5 * jobCount
		for start := time.Duration(0); start < count*10*time.Millisecond; start += 500 * time.Millisecond {
			p.schedule(start, func() { p.stalledUntil = p.now + time.Duration(50+p.random.IntN(200))*time.Millisecond })
		}
		p.submitSteadily(count)
		require.Len(t, p.runUntilIdle(), count)
		require.Less(t, p.countSubmissions(), count*5/4)
	})
}

func TestDeviceGetsItsJobsBackIfTheLogTakesNone(t *testing.T) {
	for _, model := range []seatModel{{isSilent: true}, {denies: true}} {
		p := newPort(t, 1)
		for index := range p.seats {
			p.seats[index].isSilent, p.seats[index].denies = model.isSilent, model.denies
		}
		p.inputBytes = largeInputBytes
		first, second := p.submit("a", time.Millisecond), p.submit("a", time.Hour)
		require.Empty(t, p.runUntilIdle())
		require.Equal(t, refusedOnly, first.answers)
		require.Equal(t, refusedOnly, second.answers)
		require.LessOrEqual(t, second.answeredAt-second.submittedAt, batchLifetime+time.Millisecond)
	}
}

func TestJobsPassTwoOwnersThatDeclineOrStaySilent(t *testing.T) {
	for _, verdict := range []relayprotocol.Verdict{0, relayprotocol.Busy, relayprotocol.Declined} {
		forEachSeed(t, func(p *port) {
			p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
				if id.Owner == 2 || id.Owner == 5 {
					return verdict
				}
				return relayprotocol.Accepted
			}
			p.submitSteadily(jobCount)
			latencies := p.runUntilIdle()
			require.Len(t, latencies, jobCount, "verdict %d", verdict)
			require.Less(t, latencies[jobCount*8/10], maxTimelyLatency, "verdict %d", verdict)
		})
	}
}

func TestJobsQueueOnAFullFleet(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.getVerdict = func(_ record.WorkerID, offer *relayprotocol.PeerMessage) relayprotocol.Verdict {
			if offer.MayQueue {
				return relayprotocol.Accepted
			}
			return relayprotocol.Busy
		}
		p.submitSteadily(jobCount)
		require.Len(t, p.runUntilIdle(), jobCount)
	})
}

func TestJobThatNoWorkerAcceptsReachesNoSeat(t *testing.T) {
	p := newPort(t, 1)
	p.getVerdict = func(record.WorkerID, *relayprotocol.PeerMessage) relayprotocol.Verdict { return relayprotocol.Declined }
	j := p.submit("a", 0)
	p.runUntilIdle()
	require.Equal(t, refusedOnly, j.answers)
	require.Zero(t, p.countSubmissions())
}

func TestSlowUploadHoldsNoReplicaAndKeepsTheOrder(t *testing.T) {
	for _, inputBytes := range []uint32{0, largeInputBytes} {
		p := newPort(t, 1)
		p.inputBytes = inputBytes
		slow, next, other := p.submit("a", time.Minute), p.submit("a", 0), p.submit("b", 0)
		p.schedule(2*maxBindingAge, func() { require.Zero(t, len(slow.acceptedBy)+len(next.acceptedBy)) })
		require.Len(t, p.runUntilIdle(), 3)
		require.Less(t, other.answeredAt-other.submittedAt, runDuration+maxTimelyLatency)
		require.Less(t, next.answeredAt-next.submittedAt, time.Minute+runDuration+maxTimelyLatency)
		require.Equal(t, 3, p.countSubmissions())
	}
}

func TestCanceledRequestTakesTheLaterOnesWithIt(t *testing.T) {
	for _, inputBytes := range []uint32{0, largeInputBytes} {
		p := newPort(t, 1)
		p.inputBytes = inputBytes
		sent := p.submit("a", 0)
		p.relay.HandleInput(p.now, sent.RequestDigest)
		p.link++
		canceled, later := p.submit("a", time.Minute), p.submit("a", 0)
		p.schedule(5*time.Millisecond, func() {
			p.relay.Disconnect(p.now, sent.Subscriber.Link)
			p.relay.Cancel(p.now, canceled.Subscriber)
		})
		p.runUntilIdle()
		require.Len(t, sent.voters, record.VoteQuorum, "a job that a seat has goes on without its device")
		require.Zero(t, len(sent.answers)+len(canceled.answers))
		require.Equal(t, refusedOnly, later.answers)
		require.Empty(t, later.acceptedBy)
		require.Equal(t, 1, p.countSubmissions())
	}
}

func TestSlowRelayMovesDevicesOnlyToAFarFasterSibling(t *testing.T) {
	for ownDelay, expected := range map[time.Duration][]uint16{0: nil, 100 * time.Millisecond: {2}} {
		p := newPort(t, 1)
		p.inputBytes, p.getWorker = largeInputBytes, func(id record.WorkerID) (model workerModel) {
			if id == (record.WorkerID{}) {
				model.inputDelay = ownDelay
			}
			return model
		}
		p.relay.Directory.view.Owners[0].Workers[3].Slots = 0
		for at := time.Duration(0); at < jobCount*10*time.Millisecond; at += ReportInterval {
			p.schedule(at, func() {
				p.relay.HandleObservations(p.now, relayprotocol.Observations{
					{Worker: record.WorkerID{Index: 1}, RunCount: 10, DelayMicroseconds: 800_000}, {Worker: record.WorkerID{Index: 2}, RunCount: 10},
				})
			})
		}
		p.submitSteadily(jobCount)
		require.Len(t, p.runUntilIdle(), jobCount)
		require.LessOrEqual(t, len(p.moveTargets), int(float64(jobCount*10*time.Millisecond/moveInterval)/minMoveIntervalFraction))
		require.Equal(t, expected, slices.Compact(p.moveTargets))
	}
}

func TestLeastDelayedSuspectsFillTheQuorum(t *testing.T) {
	p := newPort(t, 1)
	view := &p.relay.Directory.view
	view.Owners[0].Suspects, view.DelaysMs = [...]bool{true, true, true, true, true, true, true}, [...]int64{900, 500, 40, 500, 30, 50, 500}
	p.submitSteadily(20)
	p.runUntilIdle()
	for _, j := range p.jobs {
		require.Equal(t, map[record.Owner]bool{0: true, 2: true, 4: true}, j.voters)
	}
}

func TestOnlyAReplicaGetsTheAckThatItAsksFor(t *testing.T) {
	for _, delay := range []time.Duration{commitDelay / 2, 2 * commitDelay, time.Second} {
		p := newPort(t, 1)
		j := p.submit("a", 0)
		p.schedule(delay, func() {
			for _, workers := range p.relay.Directory.fleet {
				for _, worker := range workers {
					p.relay.HandlePeerMessage(p.now, worker.TLSKey, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerProofRequest, RequestDigest: j.RequestDigest})
				}
			}
		})
		p.runUntilIdle()
		require.ElementsMatch(t, slices.Collect(maps.Keys(j.acceptedBy)), p.provenWorkers, "after %v", delay)
	}
}

func TestViewOfAStoppedSeatExcludesNoWorkerForGood(t *testing.T) {
	for name, edit := range map[string]func(*placement.OwnerView){
		"full":    func(owner *placement.OwnerView) { owner.RunCount = 4 * owner.Slots },
		"slow":    func(owner *placement.OwnerView) { owner.SlowdownPercent = 2000 },
		"avoided": func(owner *placement.OwnerView) { owner.Workers[0].AvoidedBy[0] = true },
	} {
		p := newPort(t, 1)
		edit(&p.relay.Directory.view.Owners[0])
		var late *modelJob
		early := p.submit("a", 0)
		p.schedule(viewTimeout, func() { late = p.submit("a", 0) })
		p.runUntilIdle()
		require.Equal(t, []bool{false, true}, []bool{early.voters[0], late.voters[0]}, name)
	}
}

func TestTwoSeatsCannotMoveTheExpiry(t *testing.T) {
	for _, falseTimeMs := range []uint64{0, 1 << 52} {
		p := newPort(t, 1)
		p.relay.HandleClock(p.now, 0, falseTimeMs)
		p.relay.HandleClock(p.now, 1, falseTimeMs)
		timeMs, _ := p.relay.carriers.estimateLogTimeMs(p.now + time.Second)
		require.EqualValues(t, startTimeMs+1000, timeMs)
	}
}

func TestRepeatedAcksOfACarrierDoNotRaiseTheTimeout(t *testing.T) {
	p := newPort(t, 1)
	for index := range p.seats {
		p.seats[index].isSilent, p.seats[index].dropsVotes = index == 0, true
	}
	j := p.submit("a", time.Millisecond)
	p.schedule(time.Second, func() {
		timeout := p.relay.carriers.proofDelay.getTimeout()
		carrier := j.ack.Record.EntrySeat
		for range 1000 {
			p.relay.HandleAnswer(p.now, carrier, &deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Tag: p.seats[carrier].followed[j], Ack: j.ack})
		}
		require.Equal(t, timeout, p.relay.carriers.proofDelay.getTimeout())
	})
	p.runUntilIdle()
}

func TestLogTimeMayBeBelowTheRelaysUptime(t *testing.T) {
	r := newPort(t, 1).relay
	for seat := range record.Owner(record.OwnerCount) {
		r.HandleClock(time.Hour, seat, 100)
	}
	timeMs, isKnown := r.carriers.estimateLogTimeMs(time.Hour + time.Second)
	require.Equal(t, []any{uint64(1100), true}, []any{timeMs, isKnown})
}

func TestRelayLeavesAnOwnSeatThatIsSteadilySlow(t *testing.T) {
	forEachSeed(t, func(p *port) {
		// No single step exceeds the timeout.
		for step := range 20 {
			p.schedule(time.Duration(step)*100*time.Millisecond, func() { p.seats[0].extraDelay += 2 * time.Millisecond })
		}
		p.submitSteadily(5 * jobCount)
		latencies := p.runUntilIdle()
		require.Less(t, latencies[len(latencies)*9/10], maxTimelyLatency)
		require.Less(t, p.countSubmissions(), 5*jobCount*11/10)
	})
}

// The own seat proposes in time, but applies the log ever later while it carries the jobs, and recovers otherwise.
func TestRelayLeavesAnOwnSeatThatFallsBehindAndReturnsRarely(t *testing.T) {
	forEachSeed(t, func(p *port) {
		for step := range 2000 {
			p.schedule(time.Duration(step)*10*time.Millisecond, func() {
				if own := &p.seats[0]; p.relay.carriers.current == 0 {
					own.answerDelay += time.Millisecond
				} else {
					own.answerDelay = 0
				}
			})
		}
		p.submitSteadily(5 * jobCount)
		latencies := p.runUntilIdle()
		require.Len(t, latencies, 5*jobCount)
		require.Less(t, latencies[len(latencies)*8/10], maxTimelyLatency)
		require.Less(t, latencies[len(latencies)-1], 150*time.Millisecond)
	})
}

func TestRivalCarrierCannotRaiseItsDelayStepByStep(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.seats[0].isSilent = true
		for step := range 200 {
			p.schedule(time.Duration(step)*100*time.Millisecond, func() {
				for _, seat := range []record.Owner{1, 2} {
					if model := &p.seats[seat]; p.relay.carriers.current == seat {
						model.extraDelay += time.Millisecond / 2
					} else {
						model.extraDelay = 0
					}
				}
			})
		}
		p.submitSteadily(5 * jobCount)
		latencies := p.runUntilIdle()
		require.Less(t, latencies[len(latencies)*99/100], maxTimelyLatency+rivalInterval/100)
	})
}

func TestRequestsBehindARefusedOneAreRefusedWithoutOffers(t *testing.T) {
	p := newPort(t, 1)
	p.getVerdict = func(record.WorkerID, *relayprotocol.PeerMessage) relayprotocol.Verdict { return relayprotocol.Full }
	first := p.submit("a", 0)
	var inFlight, other, repeated *modelJob
	p.schedule(20*time.Millisecond, func() {
		offerCount := p.offerCount
		p.getVerdict, inFlight, other = nil, p.submit("a", 0), p.submit("b", 0)
		require.LessOrEqual(t, offerCount, record.VoteQuorum+maxFailuresPerOwner*record.OwnerCount)
	})
	p.schedule(overloadRetryAfterMs*time.Millisecond, func() {
		p.sentSequences["a"] = 0
		p.submit("a", 0)
		repeated = p.submit("a", 0)
	})
	require.Len(t, p.runUntilIdle(), 2)
	for _, j := range []*modelJob{first, inFlight, other} {
		require.Equal(t, refusedOnly, j.answers)
	}
	require.Zero(t, len(inFlight.acceptedBy)+len(other.acceptedBy))
	require.Equal(t, inFlight.RequestDigest, repeated.RequestDigest)
}

func TestDisconnectedDeviceResumesOrPassesOverItsJobs(t *testing.T) {
	for _, inputBytes := range []uint32{0, largeInputBytes} {
		for _, isResumed := range []bool{true, false} {
			p := newPort(t, 1)
			p.inputBytes = inputBytes
			slow, next := p.submit("a", 20*time.Second), p.submit("a", 0)
			p.schedule(time.Second, func() { p.relay.Disconnect(p.now, p.link) })
			p.schedule(5*time.Second, func() {
				if isResumed {
					require.True(t, p.relay.Submit(p.now, slow.Submission))
				} else {
					p.heads["a"] = 1 // Another relay has logged it.
				}
				require.True(t, p.relay.Submit(p.now, next.Submission))
			})
			p.runUntilIdle()
			require.Contains(t, next.answers, deviceprotocol.AnswerOutcome)
			require.Equal(t, isResumed, slices.Contains(slow.answers, deviceprotocol.AnswerOutcome))
			require.Equal(t, isResumed, next.answeredAt > slow.submittedAt+20*time.Second)
		}
	}
}

// The other relay is worker 1, which is dead. It has fed one replica.
func TestRelayFinishesAJobThatAnotherHasLogged(t *testing.T) {
	for _, isAcked := range []bool{true, false} {
		p, dead, fed, unfed := newPort(t, 1), record.WorkerID{Index: 1}, record.WorkerID{Owner: 3, Index: 2}, record.WorkerID{Owner: 5, Index: 3}
		p.inputBytes, p.isAcked = largeInputBytes, isAcked
		p.getVerdict = func(id record.WorkerID, _ *relayprotocol.PeerMessage) relayprotocol.Verdict {
			if id == dead {
				return 0
			}
			return relayprotocol.Accepted
		}
		j := p.submit("a", time.Millisecond)
		p.logJob(j, 0, dead, []record.WorkerID{dead, fed, unfed})
		j.holders[fed] = true
		latencies := p.runUntilIdle()
		require.Len(t, latencies, 1)
		require.Less(t, latencies[0], 2*maxTimelyLatency+2*minReplyTimeout)
		require.True(t, j.voters[fed.Owner] && j.voters[unfed.Owner])
		require.Len(t, j.loggedWorkers, record.VoteQuorum+1)
		require.Equal(t, isAcked, p.countSubmissions() == 0)
	}
}

func TestRivalCarrierStaysInItsRaces(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.seats[0].isSilent, p.seats[1].isSilent, p.seats[2].isSilent = true, true, true
		p.submitSteadily(5 * jobCount)
		require.Less(t, p.runUntilIdle()[5*jobCount-1], 200*time.Millisecond)
	})
}

func TestRelayWithoutItsSeatsSumsMovesNoDevice(t *testing.T) {
	p := newPort(t, 1)
	// All workers are equally distant, but the relay measures only itself.
	p.inputBytes, p.getWorker = largeInputBytes, func(record.WorkerID) workerModel { return workerModel{inputDelay: 10 * time.Millisecond} }
	p.submitSteadily(jobCount)
	require.Len(t, p.runUntilIdle(), jobCount)
	require.Empty(t, p.moveTargets)
}

func TestNewJobsWaitWhileTheLogIsBehind(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.stalledUntil = p.now + batchLifetime - 100*time.Millisecond
		p.schedule(targetAckDelay+100*time.Millisecond, func() {
			offerCount := p.offerCount
			p.schedule(time.Second, func() { require.Equal(t, offerCount, p.offerCount) })
		})
		p.submitSteadily(jobCount)
		latencies := p.runUntilIdle()
		require.Len(t, latencies, jobCount)
		require.Less(t, latencies[jobCount*2/5], maxTimelyLatency)
	})
}

func TestDistantFleetGetsEveryJob(t *testing.T) {
	forEachSeed(t, func(p *port) {
		p.replyDelay = 200 * time.Millisecond
		p.submitSteadily(jobCount)
		latencies := p.runUntilIdle()
		require.Len(t, latencies, jobCount)
		require.Less(t, latencies[jobCount*3/4], p.replyDelay+maxTimelyLatency)
	})
}

// Each seat that becomes the carrier stops soon afterwards, while the earlier ones recover.
func TestRelayLeavesEachOfManyCarriersThatStop(t *testing.T) {
	forEachSeed(t, func(p *port) {
		for step := range 12 {
			p.schedule(time.Duration(step+1)*300*time.Millisecond, func() {
				for index := range p.seats {
					p.seats[index].extraDelay, p.seats[index].isSilent = 0, int(p.relay.carriers.current) == index
				}
			})
		}
		p.submitSteadily(jobCount)
		latencies := p.runUntilIdle()
		require.Len(t, latencies, jobCount)
		require.Less(t, latencies[jobCount-1], 300*time.Millisecond)
	})
}

func TestIdleSiblingGetsDevicesBack(t *testing.T) {
	for deviceCount, expected := range map[int][]uint16{1: nil, 3: {2}} {
		p := newPort(t, 1)
		for at := time.Duration(0); at < jobCount*10*time.Millisecond; at += 10 * time.Millisecond {
			p.schedule(at, func() {
				p.relay.HandleObservations(p.now, relayprotocol.Observations{{Worker: record.WorkerID{Index: 1}, RunCount: 2}, {Worker: record.WorkerID{Index: 3}, RunCount: 2}})
				p.submit(string(rune('a'+p.random.IntN(deviceCount))), 0)
			})
		}
		p.runUntilIdle()
		require.Equal(t, expected, slices.Compact(p.moveTargets))
	}
}

func TestRelayThatReachesNoSeatSendsItsDeviceThere(t *testing.T) {
	p := newPort(t, 1)
	for seat := range record.Owner(record.OwnerCount) {
		p.relay.HandleDisconnect(p.now, seat)
	}
	j := p.submit("a", 0)
	p.runUntilIdle()
	require.Equal(t, []deviceprotocol.AnswerKind{deviceprotocol.AnswerUnknown}, j.answers)
}
