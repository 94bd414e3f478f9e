package client_test

import (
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

// A congested link carries largeInputBytes in 12 s, so only one copy meets the deadline.
const (
	congestedMbitPerSecond = 2
	largeInputBytes        = 3_000_000
)

// newCongestedDevice returns a device that has run one job of photoBytes before its link slowed down.
func (f *fixture) newCongestedDevice() (*deviceLink, *client.Device) {
	link := f.newLink(100, 0)
	f.client = link.newClient(client.Options{})
	device := f.newDevice(f.client, 0, "camera")
	f.runJob(device, f.newJobOfSize(photoBytes))
	link.setRate(congestedMbitPerSecond)
	return link, device
}

func (f *fixture) setWorkerLinks(link deviceapitest.Link) {
	for _, worker := range f.Workers {
		f.Network.SetLink(worker.Endpoint.Address, link)
	}
}

func TestUploadResumesAfterEachInterruption(t *testing.T) {
	for name, outage := range map[string]deviceapitest.Link{"reset": {Down: true}, "silence": {Paused: true}} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				_, device := f.newCongestedDevice()
				jobs := f.startSizedLoad([]int{largeInputBytes}, 0, device)
				for range 2 {
					time.Sleep(6 * time.Second)
					f.setWorkerLinks(outage)
					time.Sleep(1600 * time.Millisecond)
					f.setWorkerLinks(deviceapitest.Link{})
				}
				t.Logf("added latency: %s", f.finishLoad(jobs))
			})
		})
	}
}

func TestReplicasGetTheInputIfTheInterruptedWorkerStaysDown(t *testing.T) {
	for name, outage := range map[string]deviceapitest.Link{"reset": {Down: true}, "silence": {Paused: true}} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(_ *testing.T, f *fixture) {
				f.Log.SetPullDelay(time.Second)
				_, device := f.newCongestedDevice()
				jobs := f.startSizedLoad([]int{largeInputBytes}, 3*time.Second, device)
				f.Network.SetLink(f.Workers[0].Endpoint.Address, outage)
				f.finishLoad(jobs)
			})
		})
	}
}

func TestLostReplicaDoesNotSplitAQueuedUploadOnASlowUplink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		f.client = f.newLink(congestedMbitPerSecond, 0).newClient(client.Options{})
		jobs := f.startSizedLoad(repeatSizes(2, photoBytes), 0, f.newDevices(1)...)
		f.getEntrySeat(jobs[1])
		f.Log.AddReplica(jobs[1].handle.GetJobID(), 3, record.ReasonWorkerDown)
		t.Logf("added latency: %s", f.finishLoad(jobs))
		require.EqualValues(t, len(jobs), f.client.GetStats().Uploads)
	})
}

func TestReoffersThatTheRelayForwardsDoNotCountAgainstIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		for range 10 {
			f.setWorkerLinks(deviceapitest.Link{Down: true})
			jobs := f.startSizedLoad([]int{100_000}, 500*time.Millisecond, device)
			f.setWorkerLinks(deviceapitest.Link{})
			f.finishLoad(jobs)
		}
		expectedCount := f.client.GetStats().Uploads + 1
		f.runJob(device, f.newJobOfSize(100_000))
		require.Equal(t, expectedCount, f.client.GetStats().Uploads)
	})
}

func TestUploadResumesAfterRepeatedInterruptions(t *testing.T) {
	for name, outage := range map[string]struct {
		link               deviceapitest.Link
		count              int
		duration, interval time.Duration
	}{
		"two resets":   {deviceapitest.Link{Down: true}, 2, 0, time.Second},
		"five resets":  {deviceapitest.Link{Down: true}, 5, 0, 700 * time.Millisecond},
		"long outage":  {deviceapitest.Link{Down: true}, 1, 4 * time.Second, 0},
		"long silence": {deviceapitest.Link{Paused: true}, 1, 4 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				f.client = f.newLink(congestedMbitPerSecond, 20*time.Millisecond).newClient(client.Options{})
				jobs := f.startSizedLoad([]int{4_000_000}, 12*time.Second, f.newDevices(1)...)
				for range outage.count {
					f.Network.SetLink(f.Workers[0].Endpoint.Address, outage.link)
					time.Sleep(outage.duration)
					f.setWorkerLinks(deviceapitest.Link{})
					time.Sleep(outage.interval)
				}
				t.Logf("added latency: %s", f.finishLoad(jobs))
			})
		})
	}
}

// The link carries one copy in 16 s, and its rate is unknown when the relay fails.
func TestCopiesThatWouldAllBeLateYieldToOne(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		f.Log.SetPullDelay(time.Second)
		f.client = f.newLink(congestedMbitPerSecond, 20*time.Millisecond).newClient(client.Options{})
		f.Network.SetLink(f.Workers[0].Endpoint.Address, deviceapitest.Link{Down: true})
		t.Logf("added latency: %s", f.finishLoad(f.startSizedLoad([]int{4_000_000}, 0, f.newDevices(1)...)))
	})
}

// No replica pulls an input here, and each fits three times in 20 s.
func TestBacklogWithoutARelayWaitsForAllCopies(t *testing.T) {
	for inputBytes, mbitPerSecond := range map[int]float64{600_000: 1, 400_000: 1, 70_000: 0.128, 30_000: 0.128} {
		t.Run(fmt.Sprint(inputBytes), func(t *testing.T) {
			runWithDeadline(t, func(_ *testing.T, f *fixture) {
				f.client = f.newLink(mbitPerSecond, 50*time.Millisecond).newClient(client.Options{})
				f.Log.RemoveRelays()
				f.finishLoad(f.startSizedLoad(repeatSizes(8, inputBytes), 0, f.newDevices(1)...))
			})
		})
	}
}

func TestJobsWithoutARelayOverlapAtALongRoundTrip(t *testing.T) {
	for _, inputBytes := range []int{20_000, 200_000} {
		t.Run(fmt.Sprint(inputBytes), func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				const jobCount, roundTrip = 40, time.Second
				f.client = f.newLink(20, roundTrip).newClient(client.Options{})
				f.Log.RemoveRelays()
				duration := slices.Max(f.finishLoad(f.startSizedLoad(repeatSizes(jobCount, inputBytes), 0, f.newDevices(1)...)))
				t.Logf("duration: %s", duration)
				require.Less(t, duration, 2*jobCount*roundTrip, "a job alone takes five round trips")
			})
		})
	}
}

func TestAddedReplicasGetNoCopyWhileThreeFillTheUplink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		f.client = f.newLink(0.128, 50*time.Millisecond).newClient(client.Options{})
		f.Log.RemoveRelays()
		tracked := f.startJob(f.newDevice(f.client, 0, "camera"), f.newJobOfSize(30_000))
		ack, err := tracked.handle.WaitAck(f.newContext(time.Minute))
		require.NoError(t, err)
		for owner := range record.Owner(record.OwnerCount) {
			if !slices.ContainsFunc(ack.Record.Replicas, func(replica record.Endpoint) bool { return replica.Worker.Owner == owner }) {
				f.Log.AddReplica(ack.Record.Request.JobID, owner, record.ReasonOverdue)
			}
		}
		time.Sleep(2 * time.Second)
		require.EqualValues(t, record.VoteQuorum, f.client.GetStats().Uploads)
		f.collectJob(tracked.handle, tracked.job)
	})
}

func TestBacklogWithoutARelayMeetsItsDeadlinesAtALongRoundTrip(t *testing.T) {
	for _, link := range []struct {
		mbitPerSecond float64
		roundTrip     time.Duration
		inputBytes    int
	}{{0.256, time.Second, 100_000}, {1, 1900 * time.Millisecond, 100_000}, {0.128, time.Second, 50_000}, {1, 1900 * time.Millisecond, 300_000}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			runWithDeadline(t, func(_ *testing.T, f *fixture) {
				f.client = f.newLink(link.mbitPerSecond, link.roundTrip).newClient(client.Options{})
				f.Log.RemoveRelays()
				f.finishLoad(f.startSizedLoad(repeatSizes(24, link.inputBytes), 0, f.newDevices(1)...))
			})
		})
	}
}

func TestStallingPartiesDoNotThrottleADevice(t *testing.T) {
	trickle := func(owners ...record.Owner) func(*fixture, *deviceLink) {
		return func(f *fixture, link *deviceLink) {
			for _, owner := range owners {
				link.slowAddresses.Store(f.Workers[owner].Endpoint.Address, true)
			}
		}
	}
	pause := func(owners ...record.Owner) func(*fixture, *deviceLink) {
		return func(f *fixture, _ *deviceLink) {
			for _, owner := range owners {
				f.Network.SetLink(f.Workers[owner].Endpoint.Address, deviceapitest.Link{Paused: true})
			}
		}
	}
	for name, stall := range map[string]func(*fixture, *deviceLink){
		"silent replicas": pause(1, 2),
		"slow replicas":   trickle(1, 2),
		"censoring seats": func(f *fixture, _ *deviceLink) {
			f.applyScenario(seatScenario{faults: faults{Verdict: intake.Verdict{Code: intake.Pending}}}, 0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				link := f.newLink(1000, 0)
				device := f.newDevice(link.newClient(client.Options{DirectUpload: true}), 0, "camera")
				f.runJob(device, f.newJobOfSize(200_000))
				stall(f, link)
				f.Log.SetPullDelay(500 * time.Millisecond)
				jobs := f.startSizedLoad(repeatSizes(100, 200_000), 40*time.Millisecond, device)
				var longest time.Duration
				for _, tracked := range jobs {
					f.getEntrySeat(tracked)
					_, delay := tracked.listEvents(client.EventAck)
					longest = max(longest, delay)
				}
				t.Logf("longest wait for an ack: %s", longest)
				require.Less(t, longest, 3*time.Second)
			})
		})
	}
}

func TestUnreachableWorkersCostFewJobsOfABacklog(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		for _, worker := range f.Workers {
			f.Network.SetLink(worker.Endpoint.Address, deviceapitest.Link{Down: true})
		}
		f.startSizedLoad(repeatSizes(20, 200_000), 0, f.newDevices(1)...)
		time.Sleep(4 * time.Second)
		require.EqualValues(t, 1, f.client.GetStats().Acks)
		time.Sleep(time.Minute)
		require.LessOrEqual(t, f.client.GetStats().Acks, uint64(6))
	})
}

func TestRefusedRequestThatIsInTheLogPrecedesAGatewaysBacklog(t *testing.T) {
	runWithDeadline(t, func(_ *testing.T, f *fixture) {
		f.client = f.newLink(2, 0).newClient(client.Options{})
		jobs := f.startSizedLoad(repeatSizes(60, 200_000), 0, f.newDevices(60)...)
		time.Sleep(2 * time.Second)
		// The seat logs one request, and then refuses it for lack of a quorum.
		f.Seats[0].SetFaults(faults{RewriteAnswers: func(answers []deviceprotocol.Answer) []deviceprotocol.Answer {
			for index, answer := range answers {
				if answer.Ack != nil {
					answers[index] = deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, Tag: answer.Tag, RetryAfterMs: 4000}
					f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: 4 * time.Second})
					time.AfterFunc(50*time.Millisecond, func() { f.setAllVerdicts(intake.Verdict{}) })
				}
			}
			return answers
		}})
		f.finishLoad(jobs)
	})
}

func TestUploadThatMeetsItsDeadlineKeepsItsConnection(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		link, device := f.newCongestedDevice()
		link.setRoundTrip(200 * time.Millisecond)
		t.Logf("added latency: %s", f.finishLoad(f.startSizedLoad([]int{5_600_000}, 0, device)))
	})
}

// The released inputs need over 30 s of the slowed link.
func TestBacklogWithoutARelaySurvivesAHundredfoldSlowdown(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		knownbug.ExpectFailure(t, "K15", f.findFailedJob(f.startBacklogBeforeSlowdown(100, 1)))
	})
}
