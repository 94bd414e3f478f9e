package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	photoBytes  = 1_200_000
	jobDeadline = 25 * time.Second
)

// runWithDeadline is runWithFixture with a log that fails late jobs.
func runWithDeadline(t *testing.T, test func(t *testing.T, f *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Log.SetDeadline(jobDeadline)
		test(t, f)
	})
}

// startSizedLoad starts a job of each size, one each interval, on the devices in turn.
func (f *fixture) startSizedLoad(sizes []int, interval time.Duration, devices ...*client.Device) (jobs []*trackedJob) {
	for index, inputBytes := range sizes {
		jobs = append(jobs, f.startJob(devices[index%len(devices)], f.newJobOfSize(inputBytes)))
		time.Sleep(interval)
	}
	return jobs
}

func (l *deviceLink) openProcess(directory string) (*client.Client, *client.Device) {
	process := l.newClient(client.Options{})
	device, err := process.OpenDevice(l.f.t.Context(), directory)
	require.NoError(l.f.t, err)
	return process, device
}

func repeatSizes(count int, sizes ...int) []int { return slices.Repeat(sizes, count) }

func computeLinkTime(sizes []int, mbitPerSecond float64) (total time.Duration) {
	for _, inputBytes := range sizes {
		total += time.Duration(float64(inputBytes) * 8e3 / mbitPerSecond)
	}
	return total
}

func TestPhotosQueuedOfflineAreCertifiedOnASlowUplink(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		jobs := f.queueOffline(directory, 12, photoBytes)
		process, device := f.newLink(2, 50*time.Millisecond).openProcess(directory)
		startedAt := time.Now()
		handles := f.resumeJobs(device, len(jobs))
		_, err := handles[11].WaitAck(f.newContext(2 * time.Second))
		require.ErrorContains(t, err, "the uplink is busy")
		for index, handle := range handles {
			require.EqualValues(t, 1+index, f.collectJob(handle, jobs[index]).JobID.Sequence)
		}
		require.Less(t, time.Since(startedAt), computeLinkTime(repeatSizes(12, photoBytes), 2)*103/100)
		require.EqualValues(t, len(jobs), process.GetStats().Uploads)
		requireEmptyOutbox(t, directory)
	})
}

func TestBacklogKeepsTheUplinkBusyAndNoJobFails(t *testing.T) {
	for name, test := range map[string]struct {
		mbitPerSecond float64
		roundTrip     time.Duration
		sizes         []int
		deviceCount   int
	}{
		"photos of 19 s":  {0.5, 50 * time.Millisecond, repeatSizes(4, photoBytes), 1},
		"slowest uplink":  {0.128, 200 * time.Millisecond, repeatSizes(5, 250_000), 1},
		"inline inputs":   {0.128, 200 * time.Millisecond, repeatSizes(20, 4000, 30_000, 10_000), 1},
		"mixed sizes":     {2, 50 * time.Millisecond, slices.Concat(repeatSizes(3, 200_000, 1000, 4_500_000, 40_000), repeatSizes(100, 70_000)), 1},
		"long round trip": {2, 2 * time.Second, repeatSizes(24, photoBytes), 1},
		"gateway":         {2, 50 * time.Millisecond, repeatSizes(30, 400_000), 15},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				f.client = f.newLink(test.mbitPerSecond, test.roundTrip).newClient(client.Options{})
				elapsed := slices.Max(f.finishLoad(f.startSizedLoad(test.sizes, 0, f.newDevices(test.deviceCount)...)))
				linkTime := computeLinkTime(test.sizes, test.mbitPerSecond)
				t.Logf("%s for %s of link time; %+v", elapsed, linkTime, f.client.GetStats())
				require.Less(t, elapsed, linkTime*12/10+10*test.roundTrip)
			})
		})
	}
}

func TestBacklogFollowsTheUplinkRate(t *testing.T) {
	for _, rates := range [][2]float64{{20, 2}, {10, 1}, {2, 0.6}, {1, 100}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				link, sizes := f.newLink(rates[0], 20*time.Millisecond), repeatSizes(12, photoBytes)
				jobs := f.startSizedLoad(sizes, 0, f.newDevice(link.newClient(client.Options{}), 0, "camera"))
				time.Sleep(computeLinkTime(sizes[:3], rates[0]))
				link.setRate(rates[1])
				require.Less(t, slices.Max(f.finishLoad(jobs)), (computeLinkTime(sizes[:3], rates[0])+computeLinkTime(sizes[3:], rates[1]))*11/10)
			})
		})
	}
}

func TestUplinkThatSlowsDownWhileIdleFailsNoJob(t *testing.T) {
	runWithRelays(t, func(_ *testing.T, f *fixture) {
		link := f.newLink(1000, time.Millisecond)
		device := f.newDevice(link.newClient(client.Options{}), 0, "camera")
		f.finishLoad(f.startSizedLoad(repeatSizes(3, photoBytes), time.Second, device))
		link.setRate(2)
		f.finishLoad(f.startSizedLoad(repeatSizes(12, photoBytes), 0, device))
	})
}

func TestUplinkThatReturnsSlowerAfterAnOutageFailsNoJob(t *testing.T) {
	for name, outage := range map[string]deviceapitest.Link{"down": {Down: true}, "paused": {Paused: true}} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(_ *testing.T, f *fixture) {
				link := f.newLink(1000, 0)
				f.client = link.newClient(client.Options{})
				devices := f.newDevices(12)
				f.finishLoad(f.startSizedLoad(repeatSizes(4, photoBytes), 0, devices...))
				f.applyScenario(seatScenario{link: outage}, 0, 1, 2, 3, 4, 5, 6)
				f.setRelayLinks(outage)
				jobs := f.startSizedLoad(repeatSizes(12, photoBytes), time.Second, devices...)
				link.setRate(2)
				link.setRoundTrip(0)
				f.finishLoad(jobs)
			})
		})
	}
}

// The log acks within its CommitDelay of the input's arrival, so a later ack shows a request that was held back.
func TestFastUplinkHoldsNoRequestBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	portSizes := make([]int, 50)
	for index := range portSizes {
		portSizes[index] = min(200_000+int(random.ExpFloat64()*600_000), 5_000_000)
	}
	portSizes[1], portSizes[20], portSizes[21] = 5_000_000, 5_000_000, 5_000_000
	for name, test := range map[string]struct {
		sizes       []int
		interval    time.Duration
		deviceCount int
		// coldCount jobs start before the first upload can have ended.
		coldCount int
	}{
		"device":  {portSizes, 40 * time.Millisecond, 1, 0},
		"gateway": {repeatSizes(500, 1000, 25_000, 8000), 200 * time.Microsecond, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				f.client = f.newLink(1000, 0).newClient(client.Options{})
				jobs := f.startSizedLoad(test.sizes, test.interval, f.newDevices(test.deviceCount)...)
				f.finishLoad(jobs)
				var linkDelay time.Duration
				for index, tracked := range jobs {
					linkDelay = max(linkDelay-test.interval, 0) + computeLinkTime(test.sizes[index:index+1], 1000)*101/100
					limit := linkDelay + deviceapitest.CommitDelay + time.Millisecond
					if index < test.coldCount {
						limit *= 2
					}
					_, delay := tracked.listEvents(client.EventAck)
					require.Less(t, delay, limit, "job %d", index)
				}
			})
		})
	}
}

func TestProcessesShareASlowUplink(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		link, directory, sizes := f.newLink(2, 20*time.Millisecond), f.createDirectory(), repeatSizes(12, photoBytes)
		var jobs []*trackedJob
		for index := range sizes {
			_, device := link.openProcess(directory)
			jobs = append(jobs, f.startSizedLoad(sizes[index:index+1], 300*time.Millisecond, device)...)
		}
		f.finishLoad(jobs)
		require.Less(t, time.Since(jobs[0].startedAt), computeLinkTime(sizes, 2)*11/10)
		requireEmptyOutbox(t, directory)
	})
}

func TestProcessesOnAFastUplinkDoNotTakeTurns(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		link, directory := f.newLink(1000, 20*time.Millisecond), f.createDirectory()
		_, first := link.openProcess(directory)
		f.runJob(first, f.newJob())
		var jobs []*trackedJob
		for range 25 {
			_, device := link.openProcess(directory)
			jobs = append(jobs, f.startSizedLoad([]int{200_000}, 40*time.Millisecond, device)...)
		}
		added := f.finishLoad(jobs)
		require.Less(t, slices.Max(added), 2*added[0])
		require.Less(t, slices.Max(added[5:]), added[0]+deviceapitest.CommitDelay)
	})
}

func TestBacklogOfAnotherProcessIsFinishedWhenThatStops(t *testing.T) {
	for _, killed := range []bool{true, false} {
		t.Run(fmt.Sprint("killed=", killed), func(t *testing.T) {
			runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
				link, directory := f.newLink(2, 0), f.createDirectory()
				process, first := link.openProcess(directory)
				backlog := f.startSizedLoad(repeatSizes(7, photoBytes), 0, first)
				_, second := f.newLink(2, 0).openProcess(directory)
				own := f.startSizedLoad([]int{photoBytes}, 7*time.Second, second)
				if killed {
					process.Close()
				} else {
					link.setRate(1e-6)
				}
				f.finishLoad(own)
				for _, tracked := range backlog {
					state, err := f.client.GetJob(f.newContext(time.Minute), second.GetIdentity(), tracked.handle.GetJobID(), client.ReadOptions{Wait: true})
					require.NoError(t, err)
					f.requireCertified(tracked.job, state.Result, nil)
				}
			})
		})
	}
}

func TestUnauthorizedDeviceLeavesTheUplinkToOthers(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		f.client = f.newLink(1000, time.Millisecond).newClient(client.Options{})
		devices := f.newDevices(2)
		f.Log.SetKey(devices[0].GetIdentity().Principal, record.PublicKey{})
		jobs := f.startSizedLoad(repeatSizes(2, 200_000), 0, devices...)
		require.Less(t, f.finishLoad(jobs[1:])[0], 200*time.Millisecond)
	})
}

// The inputs need 40 s of the link.
func TestManyProcessesWithInlineInputsShareTheSlowestUplink(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		link, directory := f.newLink(0.128, 50*time.Millisecond), f.createDirectory()
		f.runProcess(directory)
		var jobs []*trackedJob
		for range 16 {
			_, device := link.openProcess(directory)
			jobs = append(jobs, f.startSizedLoad(repeatSizes(2, 20_000), 0, device)...)
		}
		require.NoError(t, f.findFailedJob(jobs))
	})
}
