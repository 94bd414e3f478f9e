package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

type (
	answer = deviceprotocol.Answer
	faults = deviceapitest.Faults
)

// rewriteKind returns the faults of a seat that replaces each answer of kind.
func rewriteKind(kind deviceprotocol.AnswerKind, rewrite func(answer) []answer) faults {
	return faults{RewriteAnswers: func(answers []answer) (rewritten []answer) {
		for _, current := range answers {
			if current.Kind == kind {
				rewritten = append(rewritten, rewrite(current)...)
			} else {
				rewritten = append(rewritten, current)
			}
		}
		return rewritten
	}}
}

// replaceKind returns the faults of a seat that sends lie, under the right tag, for each answer of kind.
func replaceKind(kind deviceprotocol.AnswerKind, lie answer) faults {
	return rewriteKind(kind, func(truth answer) []answer {
		tagged := lie
		tagged.Tag = truth.Tag
		return []answer{tagged}
	})
}

func forgeOutcome(edit func(*record.Certificate)) faults {
	return rewriteKind(deviceprotocol.AnswerOutcome, func(current answer) []answer {
		forged, outcome := *current.Certificate, *current.Certificate.Outcome.Record
		forged.Outcome.Record, current.Certificate = &outcome, &forged
		edit(&forged)
		return []answer{current}
	})
}

type seatScenario struct {
	link   deviceapitest.Link
	faults faults
	forges bool
	// looserLimits is nil unless bug SP2 makes the scenario exceed seatCostLimits.
	looserLimits *seatCost
}

// seatCost is the added latency and the number of submissions of 180 jobs.
type seatCost struct {
	median, maximum time.Duration
	submissionCount uint64
}

var seatCostLimits = seatCost{3 * deviceapitest.CommitDelay, 300 * time.Millisecond, 270}

func (c seatCost) checkLimits(limits seatCost) error {
	if c.median > limits.median || c.maximum >= limits.maximum || c.submissionCount >= limits.submissionCount {
		return fmt.Errorf("the cost is %+v, expected less than %+v", c, limits)
	}
	return nil
}

// listSeatScenarios returns the ways in which a seat serves badly. It replays the proofs of earlier.
func listSeatScenarios(earlier *client.JobState) map[string]seatScenario {
	dropAnswer := func(answer) []answer { return nil }
	return map[string]seatScenario{
		"killed":                {link: deviceapitest.Link{Down: true}},
		"paused":                {looserLimits: &seatCost{seatCostLimits.median, 400 * time.Millisecond, seatCostLimits.submissionCount}, link: deviceapitest.Link{Paused: true}},
		"delaying":              {link: deviceapitest.Link{Delay: 100 * time.Millisecond}},
		"censoring":             {faults: faults{Verdict: intake.Verdict{Code: intake.Pending}}},
		"false refusal":         {faults: faults{Verdict: intake.Verdict{Code: intake.Refused, RetryAfter: time.Hour}}},
		"false gap":             {faults: faults{Verdict: intake.Verdict{Code: intake.Gap, Sequence: 999}}},
		"false unauthorized":    {faults: faults{Verdict: intake.Verdict{Code: intake.Unauthorized}}},
		"false archived":        {faults: replaceKind(deviceprotocol.AnswerAck, answer{Kind: deviceprotocol.AnswerArchived})},
		"refusal though logged": {faults: replaceKind(deviceprotocol.AnswerAck, answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: 5000})},
		"withheld ack":          {looserLimits: &seatCost{seatCostLimits.median, seatCostLimits.maximum, 540}, faults: rewriteKind(deviceprotocol.AnswerAck, dropAnswer)},
		"withheld outcome":      {looserLimits: &seatCost{400 * time.Millisecond, 1500 * time.Millisecond, seatCostLimits.submissionCount}, faults: rewriteKind(deviceprotocol.AnswerOutcome, dropAnswer)},
		"replayed ack":          {forges: true, faults: replaceKind(deviceprotocol.AnswerAck, answer{Kind: deviceprotocol.AnswerAck, Ack: earlier.Ack})},
		"replayed full ack":     {forges: true, faults: replaceKind(deviceprotocol.AnswerAck, answer{Kind: deviceprotocol.AnswerFullAck, Ack: earlier.Ack})},
		"replayed conflict":     {forges: true, faults: replaceKind(deviceprotocol.AnswerAck, answer{Kind: deviceprotocol.AnswerConflict, Ack: earlier.Ack})},
		"replayed head":         {forges: true, faults: replaceKind(deviceprotocol.AnswerAck, answer{Kind: deviceprotocol.AnswerWrongPrevious, Ack: earlier.Ack})},
		"replayed outcome":      {forges: true, faults: replaceKind(deviceprotocol.AnswerOutcome, answer{Kind: deviceprotocol.AnswerOutcome, Certificate: earlier.Result.Certificate})},
		"own ack as conflict": {forges: true, faults: rewriteKind(deviceprotocol.AnswerAck, func(current answer) []answer {
			current.Kind = deviceprotocol.AnswerConflict
			return []answer{current}
		})},
		"forged extension": {forges: true, faults: rewriteKind(deviceprotocol.AnswerAck, func(current answer) []answer {
			extension := &record.Extension{Reason: record.ReasonOverdue, Replicas: current.Ack.Record.Replicas}
			return []answer{current, {Kind: deviceprotocol.AnswerExtension, Tag: current.Tag, Extension: &record.Proven[*record.Extension]{Record: extension, Inclusion: current.Ack.Inclusion}}}
		})},
		"forged output": {forges: true, faults: forgeOutcome(func(forged *record.Certificate) { forged.Outcome.Record.Output = []byte("forged") })},
		"two votes":     {forges: true, faults: forgeOutcome(func(forged *record.Certificate) { forged.Votes = forged.Votes[:2] })},
		"forged failure": {forges: true, faults: forgeOutcome(func(forged *record.Certificate) {
			forged.Votes, forged.Outcome.Record = nil, &record.Outcome{Status: record.StatusDeadlineExceeded}
		})},
	}
}

func (f *fixture) applyScenario(scenario seatScenario, seats ...record.Owner) {
	for _, seat := range seats {
		f.Network.SetLink(f.Seats[seat].Address, scenario.link)
		f.Seats[seat].SetFaults(scenario.faults)
	}
}

// The devices' own seat and one other turn bad under load, and later recover.
func TestBadSeatsCostLittleAndAreUsedAgainLater(t *testing.T) {
	for name := range listSeatScenarios(&client.JobState{Result: new(client.Result)}) {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				devices := f.newDevices(12)
				earlierID := f.runJob(devices[0], f.newJob()).JobID
				earlier, err := f.client.GetJob(t.Context(), devices[0].GetIdentity(), earlierID, client.ReadOptions{})
				require.NoError(t, err)
				scenario := listSeatScenarios(earlier)[name]

				jobs := f.startLoad(devices, 30, 4*time.Millisecond)
				f.applyScenario(scenario, 0, 1)
				jobs = append(jobs, f.startLoad(devices, 150, 4*time.Millisecond)...)
				added := f.finishLoad(jobs)
				slices.Sort(added)
				stats := f.client.GetStats()
				t.Logf("added latency: median %s, maximum %s; %+v", added[len(added)/2], added[len(added)-1], stats)
				cost, limits := seatCost{added[len(added)/2], added[len(added)-1], stats.Submissions}, seatCostLimits
				if scenario.looserLimits != nil {
					knownbug.ExpectFailure(t, "SP2", cost.checkLimits(limits))
					limits = *scenario.looserLimits
				}
				require.NoError(t, cost.checkLimits(limits))
				require.Zero(t, stats.Refusals)
				if scenario.forges {
					require.NotZero(t, stats.InvalidProofs)
				}

				f.applyScenario(seatScenario{}, 0, 1)
				time.Sleep(61 * time.Second)
				jobs = f.startLoad(devices, 12, 20*time.Millisecond)
				f.finishLoad(jobs)
				require.Equal(t, record.Owner(0), f.getEntrySeat(jobs[len(jobs)-1]))
			})
		})
	}
}

func TestBusyDeviceReturnsToOwnSeat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(1)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Down: true}}, 0)
		jobs := f.startLoad(devices, 20, 5*time.Millisecond)
		f.applyScenario(seatScenario{}, 0)
		jobs = append(jobs, f.startLoad(devices, 300, 5*time.Millisecond)...)
		f.finishLoad(jobs)
		require.NotEqual(t, record.Owner(0), f.getEntrySeat(jobs[0]))
		require.Equal(t, record.Owner(0), f.getEntrySeat(jobs[len(jobs)-1]))
	})
}

func TestSlowLinksCauseFewResends(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(20)
		f.finishLoad(f.startLoad(devices, 20, time.Millisecond))
		for owner := range record.OwnerCount {
			f.Network.SetLink(f.Seats[owner].Address, deviceapitest.Link{Delay: 100 * time.Millisecond})
			f.Network.SetLink(f.Workers[owner].Endpoint.Address, deviceapitest.Link{Delay: 100 * time.Millisecond})
		}
		f.finishLoad(f.startLoad(devices, 150, 20*time.Millisecond))
		adapted := f.client.GetStats()
		t.Logf("while adapting: %+v", adapted)
		require.Less(t, adapted.Submissions, 2*adapted.Acks)

		f.finishLoad(f.startLoad(devices, 100, 20*time.Millisecond))
		final := f.client.GetStats()
		t.Logf("at the end: %+v", final)
		require.LessOrEqual(t, final.Submissions-adapted.Submissions, uint64(105))
		require.LessOrEqual(t, final.Uploads-adapted.Uploads, uint64(105))
		require.LessOrEqual(t, final.Collections-adapted.Collections, uint64(5))
	})
}

func TestOverloadReachesCallersWithoutMultiplyingLoad(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(400)
		refusing := seatScenario{faults: faults{Verdict: intake.Verdict{Code: intake.Refused, RetryAfter: 200 * time.Millisecond, Reason: "no capacity\x1b"}}}
		f.applyScenario(refusing, 0, 1, 2, 3, 4, 5, 6)
		jobs := f.startLoad(devices, 1200, 2*time.Millisecond)
		for _, tracked := range jobs {
			events, delay := tracked.listEvents(client.EventRefusal)
			require.NotEmpty(t, events)
			require.Less(t, delay, 100*time.Millisecond)
			require.Equal(t, 200*time.Millisecond, events[0].Refusal.RetryAfter)
			require.Equal(t, "no capacity?", events[0].Refusal.Reason)
		}
		t.Logf("%+v", f.client.GetStats())
		require.Less(t, f.client.GetStats().Submissions, uint64(len(jobs))*3/2)

		handle, err := devices[0].Submit(f.newContext(time.Second), f.newJob())
		var refusal *client.RefusedError
		require.ErrorAs(t, err, &refusal)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, handle.GetJobID(), refusal.JobID)
		require.Equal(t, 200*time.Millisecond, refusal.RetryAfter)

		f.applyScenario(seatScenario{}, 0, 1, 2, 3, 4, 5, 6)
		recoveredAt := time.Now()
		f.finishLoad(jobs)
		require.Less(t, time.Since(recoveredAt), 2*time.Second)
		require.EqualValues(t, 5, f.runJob(devices[0], f.newJob()).JobID.Sequence)
	})
}

func TestRetryWaitsAtMostFiveSeconds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.applyScenario(seatScenario{faults: faults{Verdict: intake.Verdict{Code: intake.Refused, RetryAfter: time.Hour}}}, 0, 1, 2, 3, 4, 5, 6)
		tracked := f.startJob(f.newDevice(f.client, 0, "camera"), f.newJob())
		time.Sleep(time.Millisecond)
		f.applyScenario(seatScenario{}, 0, 1, 2, 3, 4, 5, 6)
		added := f.finishLoad([]*trackedJob{tracked})[0]
		require.Greater(t, added, 3*time.Second)
		require.LessOrEqual(t, added, 5*time.Second+3*deviceapitest.CommitDelay)
	})
}

func TestOutageLosesNoJobAndNoSequence(t *testing.T) {
	for name, link := range map[string]deviceapitest.Link{"down": {Down: true}, "paused": {Paused: true}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				devices := f.newDevices(3)
				jobs := f.startLoad(devices, 9, 5*time.Millisecond)
				f.Log.SetStalled(true)
				f.applyScenario(seatScenario{link: link}, 0, 1, 2, 3, 4, 5, 6)
				jobs = append(jobs, f.startLoad(devices, 30, time.Second)...)
				_, err := jobs[len(jobs)-1].handle.WaitAck(f.newContext(time.Second))
				require.ErrorAs(t, err, new(*client.RefusedError))

				f.Log.SetStalled(false)
				f.applyScenario(seatScenario{}, 0, 1, 2, 3, 4, 5, 6)
				recoveredAt := time.Now()
				f.finishLoad(jobs)
				require.Less(t, time.Since(recoveredAt), 2*time.Second)
				require.EqualValues(t, len(jobs)/len(devices)+1, f.runJob(devices[0], f.newJob()).JobID.Sequence)
			})
		})
	}
}

// Three seats are paused, the devices' own among them, and the others refuse as intake does.
func TestLostQuorumGivesRefusalWithinTwoSeconds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(40)
		f.finishLoad(f.startLoad(devices, 40, time.Millisecond))
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 0, 1, 2)
		f.applyScenario(seatScenario{faults: faults{Verdict: intake.Verdict{Code: intake.Pending}}}, 3, 4, 5, 6)
		jobs := f.startLoad(devices, 40, 0)
		time.Sleep(1100 * time.Millisecond)
		refusal := intake.Verdict{Code: intake.Refused, RetryAfter: 500 * time.Millisecond}
		f.applyScenario(seatScenario{faults: faults{Verdict: refusal}}, 3, 4, 5, 6)
		for _, seat := range f.Seats[3:] {
			for _, tracked := range jobs {
				seat.API.Notify(tracked.handle.GetJobID(), refusal)
			}
		}
		jobs = append(jobs, f.startLoad(devices, 80, 50*time.Millisecond)...)
		time.Sleep(2 * time.Second)
		for index, tracked := range jobs {
			events, delay := tracked.listEvents(client.EventRefusal)
			require.NotEmpty(t, events, "job %d", index)
			require.Less(t, delay, 2*time.Second, "job %d", index)
		}
		f.applyScenario(seatScenario{}, 3, 4, 5, 6)
		f.finishLoad(jobs)
	})
}

func TestFalseRefusalsStayUnreportedThroughABriefStall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(40)
		f.finishLoad(f.startLoad(devices, 40, time.Millisecond))
		f.applyScenario(seatScenario{faults: faults{Verdict: intake.Verdict{Code: intake.Refused, RetryAfter: time.Second}}}, 2, 5)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 0, 1, 3, 4, 6)
		jobs := f.startLoad(devices, 40, 0)
		time.Sleep(300 * time.Millisecond)
		f.applyScenario(seatScenario{}, 0, 1, 3, 4, 6)
		f.finishLoad(jobs)
		for index, tracked := range jobs {
			events, _ := tracked.listEvents(client.EventRefusal)
			require.Empty(t, events, "job %d", index)
		}
	})
}

// Late runs make the client ask other seats, which deliver the outcomes a moment before the own seat.
func TestLateOutcomesDoNotCountAgainstTheOwnSeat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(12)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Delay: time.Millisecond}}, 0)
		jobs := f.startLoad(devices, 50, 4*time.Millisecond)
		for index := range 60 {
			// A quarter of the runs are late, by ever more, so that some end just after a collection.
			f.Log.SetRunDelay(time.Duration(index%4/3*(280+2*index)) * time.Millisecond)
			jobs = append(jobs, f.startLoad(devices[index%len(devices):], 1, 4*time.Millisecond)...)
		}
		f.Log.SetRunDelay(0)
		jobs = append(jobs, f.startLoad(devices, 200, 4*time.Millisecond)...)
		f.finishLoad(jobs)
		require.Greater(t, f.client.GetStats().Collections, uint64(2))
		require.False(t, slices.ContainsFunc(jobs, func(tracked *trackedJob) bool { return f.getEntrySeat(tracked) != 0 }))
	})
}

func TestWithheldOutcomesDoNotRaiseTheOutcomeTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(12)
		f.finishLoad(f.startLoad(devices, 30, 4*time.Millisecond))
		f.Seats[0].SetFaults(rewriteKind(deviceprotocol.AnswerOutcome, func(answer) []answer { return nil }))
		added := f.finishLoad(f.startLoad(devices, 350, 4*time.Millisecond))
		require.InDelta(t, slices.Max(added[:50]).Seconds(), slices.Max(added[50:]).Seconds(), deviceapitest.CommitDelay.Seconds())
	})
}

// After the stall, the seats that were asked about overdue jobs deliver a moment before the own seat.
func TestStallOfTheLogDoesNotCountAgainstTheOwnSeat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.client = f.newClient(client.Options{ConnectionsPerSeat: 4})
		devices := f.newDevices(12)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Delay: time.Millisecond}}, 0)
		f.startLoad(devices, 200, time.Millisecond)
		time.Sleep(2 * deviceapitest.CommitDelay)
		f.Log.SetStalled(true)
		time.Sleep(330 * time.Millisecond)
		f.Log.SetStalled(false)
		time.Sleep(2 * deviceapitest.CommitDelay)
		require.Greater(t, f.client.GetStats().Collections, uint64(10))
		jobs := f.startLoad(devices, 20, 4*time.Millisecond)
		f.finishLoad(jobs)
		for _, tracked := range jobs {
			require.Zero(t, f.getEntrySeat(tracked))
		}
	})
}

// The jobs span 20 s, and the replacement of the silent connection.
func TestOneJobInFiveSecondsWaitsForASilentSeat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(1)
		f.finishLoad(f.startLoad(devices, 3, 500*time.Millisecond))
		f.applyScenario(seatScenario{link: deviceapitest.Link{Paused: true}}, 0)
		added := f.finishLoad(f.startLoad(devices, 40, 500*time.Millisecond))
		var violation error
		if longest := slices.Max(added[1:]); longest > 3*deviceapitest.CommitDelay {
			violation = fmt.Errorf("a job after the first has waited %v for the silent seat", longest)
		}
		knownbug.ExpectFailure(t, "SP2", violation)
		slices.Sort(added)
		require.LessOrEqual(t, added[len(added)-5], 3*deviceapitest.CommitDelay)
		require.Less(t, added[len(added)-1], 100*time.Millisecond)
		require.Less(t, f.client.GetStats().Submissions, uint64(43+12))

		f.applyScenario(seatScenario{}, 0)
		jobs := f.startLoad(devices, 20, 500*time.Millisecond)
		f.finishLoad(jobs)
		require.Zero(t, f.getEntrySeat(jobs[len(jobs)-1]))
	})
}
