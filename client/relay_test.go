package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/sender"
	"github.com/kaldmark-port/tallyport/record"
)

type relayFaults = deviceapitest.RelayFaults

// runWithRelays is runWithDeadline for an owner 0 with three relays.
func runWithRelays(t *testing.T, test func(t *testing.T, f *fixture)) { runWithRelaysOf(t, 0, test) }

func runWithRelaysOf(t *testing.T, owner record.Owner, test func(t *testing.T, f *fixture)) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		f.relays = f.StartRelays(owner, 3)
		test(t, f)
	})
}

// findBusiestRelay returns the relay that has got the most requests.
func (f *fixture) findBusiestRelay() *deviceapitest.Relay {
	return slices.MaxFunc(f.relays, func(a, b *deviceapitest.Relay) int { return int(a.RequestCount.Load() - b.RequestCount.Load()) })
}

func (f *fixture) setRelayLinks(link deviceapitest.Link) {
	for _, relay := range f.relays {
		f.Network.SetLink(relay.Endpoint.Address, link)
	}
}

func (f *fixture) setRelayFaults(faults relayFaults) {
	for _, relay := range f.relays {
		relay.SetFaults(faults)
	}
}

// sumRelayCounts returns the bytes of input, and the connections, that all relays have got.
func (f *fixture) sumRelayCounts() (receivedBytes, channelCount int) {
	for _, relay := range f.relays {
		receivedBytes, channelCount = receivedBytes+int(relay.ReceivedBytes.Load()), channelCount+int(relay.ChannelCount.Load())
	}
	return receivedBytes, channelCount
}

func (f *fixture) requireNoSeatSubmissions() {
	f.t.Helper()
	for _, seat := range f.Seats {
		require.Zero(f.t, seat.API.GetStats().Submissions)
	}
}

// recordingDialer lists the addresses that a client dials.
type recordingDialer struct {
	client.Dialer
	mutex     sync.Mutex
	addresses []string // guarded by mutex
}

func (d *recordingDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	d.mutex.Lock()
	d.addresses = append(d.addresses, address)
	d.mutex.Unlock()
	return d.Dialer.Dial(ctx, address)
}

func (d *recordingDialer) listAddresses() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.addresses)
}

// listDialsOfProcess runs one job in a new process of directory.
func (f *fixture) listDialsOfProcess(directory string) []string {
	dialer := &recordingDialer{Dialer: f.Network}
	process := client.New(f.Manifest, client.Options{Dialer: dialer})
	device, err := process.OpenDevice(f.t.Context(), directory)
	require.NoError(f.t, err)
	f.runJob(device, f.newJobOfSize(200_000))
	process.Close()
	return dialer.listAddresses()
}

func TestNewDeviceAsksOneSeatAndKeepsNoConnectionToIt(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		dialer := &recordingDialer{Dialer: f.Network}
		own := f.newClientOf(f.Manifest, dialer)
		device := f.newDevice(own, 0, "camera")
		f.finishLoad(f.startSizedLoad(repeatSizes(5, 1000, 200_000), time.Minute, device))
		require.Equal(t, []string{f.Seats[0].Address, f.findBusiestRelay().Endpoint.Address}, dialer.listAddresses())
		require.Equal(t, client.Stats{Submissions: 10, Acks: 10, RelayedAcks: 10, Uploads: 10}, own.GetStats())
		seatStats := f.Seats[0].Server.GetStats()
		require.Zero(t, seatStats.AnonymousCount+seatStats.AuthenticatedCount)

		time.Sleep(4 * time.Minute)
		require.Zero(t, f.findBusiestRelay().OpenChannelCount.Load())
		f.runJob(device, f.newJob())
		require.Len(t, dialer.listAddresses(), 3)
	})
}

func TestNextProcessStartsAtItsStoredRelay(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.listDialsOfProcess(directory)
		first := f.findBusiestRelay().Endpoint.Address
		require.Equal(t, []string{first}, f.listDialsOfProcess(directory))

		f.Network.SetLink(first, deviceapitest.Link{Down: true})
		dials := f.listDialsOfProcess(directory)
		require.Len(t, dials, 2)
		require.Equal(t, dials[1:], f.listDialsOfProcess(directory))

		f.setRelayLinks(deviceapitest.Link{})
		require.NoError(t, os.WriteFile(filepath.Join(directory, "relays"), bytes.Repeat([]byte("corrupt"), 100), 0o600))
		require.Equal(t, f.Seats[cameraPrincipal.Owner].Address, f.listDialsOfProcess(directory)[0])
		require.Len(t, f.listDialsOfProcess(directory), 1)

		f.setRelayLinks(deviceapitest.Link{Down: true})
		added := f.StartRelays(cameraPrincipal.Owner, 1)[0]
		f.listDialsOfProcess(directory)
		require.EqualValues(t, 1, added.RequestCount.Load())
	})
}

func TestRoundTripsOfAJobAfterIdleTime(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for idleTime, expectedRoundTrips := range map[time.Duration]int{time.Second: 1, 3 * time.Minute: 1, 10 * time.Minute: 3, sender.MaxListAge: 4} {
		t.Run(idleTime.String(), func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				device := f.newDevice(f.newLink(10_000, roundTrip).newClient(client.Options{}), 0, "camera")
				f.runJob(device, f.newJobOfSize(200_000))
				time.Sleep(idleTime)
				startedAt := time.Now()
				f.runJob(device, f.newJobOfSize(200_000))
				require.Equal(t, expectedRoundTrips, int((time.Since(startedAt)-testCost)/roundTrip))
			})
		})
	}
}

func TestOnlyThreeOtherSeatsCanNameARelay(t *testing.T) {
	for name, outage := range map[string]deviceapitest.Link{"down": {Down: true}, "paused": {Paused: true}} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				impostor := f.Workers[1].Endpoint
				impostor.Worker = record.WorkerID{Index: 9}
				for owner := 1; owner < record.OwnerCount; owner++ {
					if owner <= record.MaxFaultyOwners {
						f.Seats[owner].SetFaults(faults{StatedRelays: []record.Endpoint{impostor, impostor, impostor}})
					} else {
						f.Network.SetLink(f.Seats[owner].Address, deviceapitest.Link{Delay: time.Duration(owner) * time.Millisecond})
					}
				}
				f.Network.SetLink(f.Seats[0].Address, outage)
				dialer := &recordingDialer{Dialer: f.Network}
				own := f.newClientOf(f.Manifest, dialer)
				require.Less(t, f.finishLoad(f.startLoad([]*client.Device{f.newDevice(own, 0, "camera")}, 1, 0))[0], 350*time.Millisecond)
				require.NotContains(t, dialer.listAddresses(), impostor.Address)
				require.EqualValues(t, 1, own.GetStats().RelayedAcks)
			})
		})
	}
}

// As when many devices start at once, every handshake takes about 400 ms.
func TestLateHandshakesAddFewOthers(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		for index, seat := range f.Seats {
			f.Network.SetLink(seat.Address, deviceapitest.Link{Paused: true})
			time.AfterFunc(time.Duration(400+index)*time.Millisecond, func() { f.Network.SetLink(seat.Address, deviceapitest.Link{}) })
		}
		dialer := &recordingDialer{Dialer: f.Network}
		f.runJob(f.newDevice(f.newClientOf(f.Manifest, dialer), 0, "camera"), f.newJob())
		require.Len(t, dialer.listAddresses(), 3, "the own seat, one other, and the relay")
	})
}

func TestDevicesSpreadOverTheRelays(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		f.finishLoad(f.startLoad(f.newDevices(150), 150, 0))
		for _, relay := range f.relays {
			require.Greater(t, relay.RequestCount.Load(), int64(15))
		}
	})
}

func TestFailedRelayCostsLittleAndFailsNoJob(t *testing.T) {
	for name, outage := range map[string]deviceapitest.Link{"killed": {Down: true}, "paused": {Paused: true}} {
		for _, deviceCount := range []int{1, 40} {
			t.Run(fmt.Sprint(name, deviceCount), func(t *testing.T) {
				runWithRelays(t, func(t *testing.T, f *fixture) {
					f.client = f.newLink(1000, 2*time.Millisecond).newClient(client.Options{})
					devices := f.newDevices(deviceCount)
					time.AfterFunc(303*time.Millisecond, func() { f.Network.SetLink(f.findBusiestRelay().Endpoint.Address, outage) })
					added := f.finishLoad(f.startSizedLoad(repeatSizes(60, 1000, 100_000), 5*time.Millisecond, devices...))
					require.Less(t, slices.Max(added), 250*time.Millisecond)
					require.NotZero(t, f.client.GetStats().RelayFailovers)
					require.Zero(t, f.client.GetStats().Collections)
					f.requireNoSeatSubmissions()
				})
			})
		}
	}
}

func TestDeviceLeavesASilentRelayDuringALongRun(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		device, job := f.newDevices(1)[0], f.newJob()
		job.Cost = 2 * time.Second
		tracked := f.startJob(device, job)
		time.Sleep(time.Second)
		require.Zero(t, f.client.GetStats().RelayFailovers)
		f.Network.SetLink(f.findBusiestRelay().Endpoint.Address, deviceapitest.Link{Paused: true})
		time.Sleep(350 * time.Millisecond)
		require.EqualValues(t, 1, f.client.GetStats().RelayFailovers)
		f.collectJob(tracked.handle, job)
		f.requireNoSeatSubmissions()
	})
}

func TestSlowLogMovesNoDeviceAndReachesNoSeat(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(1)
		f.runJob(devices[0], f.newJob())
		jobs := f.startLoad(devices, 10, 5*time.Millisecond)
		f.Log.SetStalled(true)
		jobs = append(jobs, f.startLoad(devices, 10, 500*time.Millisecond)...)
		f.Log.SetStalled(false)
		f.finishLoad(jobs)
		_, channelCount := f.sumRelayCounts()
		require.Equal(t, 1, channelCount)
		require.Equal(t, client.Stats{Submissions: 21, Acks: 21, RelayedAcks: 21, Uploads: 21}, f.client.GetStats())
	})
}

func TestJobBehindASlowLogDoesNotBlameTheUplink(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(1)
		f.runJob(devices[0], f.newJob())
		f.Log.SetStalled(true)
		jobs := f.startLoad(devices, sender.MaxUnackedJobs+1, 0)
		_, err := jobs[len(jobs)-1].handle.WaitAck(f.newContext(2 * time.Second))
		require.ErrorContains(t, err, "still wait for their acks")
		f.Log.SetStalled(false)
		f.finishLoad(jobs)
	})
}

// Each relay answers only once in each pause, as on starved machines.
func TestOverloadedRelaysCauseFewMoves(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(30)
		jobs := f.startLoad(devices, 30, 0)
		for index := range 100 {
			relay := f.relays[index%len(f.relays)]
			f.setRelayLinks(deviceapitest.Link{Paused: true})
			f.Network.SetLink(relay.Endpoint.Address, deviceapitest.Link{})
			jobs = append(jobs, f.startLoad(devices, 30, 5*time.Millisecond)...)
		}
		f.setRelayLinks(deviceapitest.Link{})
		f.finishLoad(jobs)
		stats := f.client.GetStats()
		t.Logf("%+v", stats)
		require.Less(t, stats.Submissions, uint64(len(jobs)*12/10))
	})
}

func TestRefusedRequestsReturnToTheRelayInOrder(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(1)
		f.setRelayFaults(relayFaults{RetryAfterMs: 400})
		jobs := f.startSizedLoad(repeatSizes(10, 1000, 100_000), 0, devices...)
		time.Sleep(20 * time.Second)
		refusals, delay := jobs[0].listEvents(client.EventRefusal)
		require.Less(t, delay, 50*time.Millisecond)
		require.Equal(t, 400*time.Millisecond, refusals[0].Refusal.RetryAfter)
		require.Contains(t, refusals[0].Refusal.Reason, "busy")
		require.Less(t, f.client.GetStats().Submissions, uint64(len(jobs)+50))

		f.setRelayFaults(relayFaults{})
		require.Less(t, slices.Max(f.finishLoad(jobs)), 22*time.Second)
		f.requireNoSeatSubmissions()
	})
}

// A revoked worker that still runs refuses every job, and lists the siblings that it last knew.
func TestRefusingRelaysAreLeftOnceTheSeatsNoLongerListThem(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(1)
		f.runJob(devices[0], f.newJob())
		f.setRelayFaults(relayFaults{RetryAfterMs: 50})
		f.Seats[0].SetFaults(faults{StatedRelays: []record.Endpoint{}})
		require.Less(t, f.finishLoad(f.startLoad(devices, 1, 0))[0], 16*time.Second)
	})
}

func TestDeviceLeavesAFaultyRelay(t *testing.T) {
	forgeProof := func(answer *deviceprotocol.Answer) {
		if answer.Ack != nil {
			answer.Ack = new(*answer.Ack)
			answer.Ack.Index++
		}
	}
	for name, test := range map[string]struct {
		faults   relayFaults
		maxDelay time.Duration
	}{
		"unavailable": {relayFaults{IsUnavailable: true}, 50 * time.Millisecond},
		"forging":     {relayFaults{RewriteAnswer: forgeProof}, 50 * time.Millisecond},
		"holding":     {relayFaults{HoldsRequests: true}, 6500 * time.Millisecond},
		"refusing":    {relayFaults{RetryAfterMs: 50}, 8 * time.Second},
		"withholding": {relayFaults{DropsInputs: true}, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				devices := f.newDevices(1)
				f.runJob(devices[0], f.newJob())
				f.findBusiestRelay().SetFaults(test.faults)
				require.Less(t, slices.Max(f.finishLoad(f.startSizedLoad([]int{1000, 100_000}, 0, devices...))), test.maxDelay)
				f.requireNoSeatSubmissions()

				faulty := f.findBusiestRelay()
				requestCount := faulty.RequestCount.Load()
				f.setRelayFaults(relayFaults{})
				faulty.SetFaults(test.faults)
				f.finishLoad(f.startLoad(devices, 1, 0))
				require.LessOrEqual(t, faulty.RequestCount.Load(), requestCount+1)
			})
		})
	}
}

func TestSeatsServeWhileNoRelayDoes(t *testing.T) {
	for name, test := range map[string]struct {
		link     deviceapitest.Link
		faults   relayFaults
		maxDelay time.Duration
	}{
		"down":        {link: deviceapitest.Link{Down: true}, maxDelay: 100 * time.Millisecond},
		"paused":      {link: deviceapitest.Link{Paused: true}, maxDelay: 10 * time.Second},
		"unavailable": {faults: relayFaults{IsUnavailable: true}, maxDelay: 100 * time.Millisecond},
		"holding":     {faults: relayFaults{HoldsRequests: true}, maxDelay: 23 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				devices := f.newDevices(1)
				f.runJob(devices[0], f.newJob())
				f.setRelayLinks(test.link)
				f.setRelayFaults(test.faults)
				added := f.finishLoad(f.startLoad(devices, 100, 200*time.Millisecond))
				t.Logf("longest added latency: %s", slices.Max(added))
				require.Less(t, slices.Max(added), test.maxDelay)

				f.setRelayLinks(deviceapitest.Link{})
				f.setRelayFaults(relayFaults{})
				f.finishLoad(f.startLoad(devices, 20, 2*time.Second))
				before := f.client.GetStats().RelayedAcks
				f.finishLoad(f.startLoad(devices, 10, 0))
				require.Equal(t, before+10, f.client.GetStats().RelayedAcks)
			})
		})
	}
}

func TestBusyDeviceMovesInOrder(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		f.client = f.newLink(1000, 20*time.Millisecond).newClient(client.Options{})
		devices := f.newDevices(1)
		jobs := f.startLoad(devices, 100, 2*time.Millisecond)
		first := f.findBusiestRelay()
		target := f.relays[(slices.Index(f.relays, first)+1)%len(f.relays)]
		first.SetFaults(relayFaults{MoveTo: &target.Endpoint})
		f.finishLoad(append(jobs, f.startLoad(devices, 200, 2*time.Millisecond)...))
		require.Greater(t, target.RequestCount.Load(), int64(150))
		require.EqualValues(t, 300, f.client.GetStats().Submissions)
		time.Sleep(2 * time.Second)
		require.Zero(t, first.OpenChannelCount.Load())
	})
}

func TestConflictAtARelayIsResolvedAtTheSeats(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		f.finishLoad(f.startLoad([]*client.Device{f.newDevice(f.newClient(client.Options{}), 0, "camera")}, 5, 0))
		jobs := f.startLoad([]*client.Device{f.newDevice(f.client, 0, "camera")}, 20, 0)
		for index, tracked := range jobs {
			require.EqualValues(t, 6+index, f.collectJob(tracked.handle, tracked.job).JobID.Sequence)
		}
		require.EqualValues(t, 20, f.client.GetStats().RelayedAcks)
		time.Sleep(90 * time.Second)
		seatStats := f.Seats[0].Server.GetStats()
		require.Zero(t, seatStats.AnonymousCount+seatStats.AuthenticatedCount)
	})
}

func TestInterruptedUploadResumesAtItsRelay(t *testing.T) {
	const inputBytes = 4_000_000
	setOutage := func(f *fixture, outage deviceapitest.Link) {
		f.setRelayLinks(outage)
		f.applyScenario(seatScenario{link: outage}, 0, 1, 2, 3, 4, 5, 6)
	}
	for name, interrupt := range map[string]func(*fixture){
		"reset":        func(f *fixture) { setOutage(f, deviceapitest.Link{Down: true}) },
		"short outage": func(f *fixture) { setOutage(f, deviceapitest.Link{Down: true}); time.Sleep(time.Millisecond) },
		"new address":  func(f *fixture) { f.Network.SilenceConnections(f.findBusiestRelay().Endpoint.Address) },
		"long outage":  func(f *fixture) { setOutage(f, deviceapitest.Link{Down: true}); time.Sleep(20 * time.Second) },
		"long silence": func(f *fixture) { setOutage(f, deviceapitest.Link{Paused: true}); time.Sleep(20 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				f.client = f.newLink(1, 0).newClient(client.Options{})
				jobs := f.startSizedLoad([]int{inputBytes}, 0, f.newDevices(1)...)
				for range 4 {
					time.Sleep(7 * time.Second)
					interrupt(f)
					setOutage(f, deviceapitest.Link{})
				}
				f.finishLoad(jobs)
				receivedBytes, _ := f.sumRelayCounts()
				require.Less(t, receivedBytes, inputBytes*105/100)
				f.requireNoSeatSubmissions()
			})
		})
	}
}

// The input takes 50 s, or twice a deadline.
func TestTricklingRelayFailsNoJob(t *testing.T) {
	runWithRelays(t, func(_ *testing.T, f *fixture) {
		link := f.newLink(100, 0)
		for _, relay := range f.relays {
			link.slowAddresses.Store(relay.Endpoint.Address, true)
		}
		f.finishLoad(f.startSizedLoad([]int{1_000_000, 1000}, 0, f.newDevice(link.newClient(client.Options{}), 0, "camera")))
	})
}

func TestDeviceLeavesTheOnlyRelayThatTrickles(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		link := f.newLink(1000, time.Millisecond)
		device := f.newDevice(link.newClient(client.Options{}), 0, "camera")
		f.runJob(device, f.newJobOfSize(photoBytes))
		link.slowAddresses.Store(f.findBusiestRelay().Endpoint.Address, true)
		require.Less(t, slices.Max(f.finishLoad(f.startSizedLoad(repeatSizes(3, photoBytes), 0, device))), 5*time.Second)
	})
}

func TestNextProcessResumesAnUpload(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		link, directory := f.newLink(2, 20*time.Millisecond), f.createDirectory()
		process, device := link.openProcess(directory)
		tracked := f.startSizedLoad([]int{4_000_000}, 10*time.Second, device)[0]
		process.Close()
		_, device = link.openProcess(directory)
		f.collectJob(f.resumeJobs(device, 1)[0], tracked.job)
		receivedBytes, _ := f.sumRelayCounts()
		require.Less(t, receivedBytes, 4_100_000)
	})
}

func TestSmallInputDoesNotWaitBehindAnotherDevicesLargeOne(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		f.relays = f.StartRelays(0, 1)
		f.client = f.newLink(2, 0).newClient(client.Options{})
		devices := f.newDevices(11)
		backlog := f.startSizedLoad(repeatSizes(10, photoBytes), 0, devices[1:]...)
		time.Sleep(time.Second)
		require.Less(t, slices.Max(f.finishLoad(f.startLoad(devices[:1], 20, time.Second))), 150*time.Millisecond)
		f.finishLoad(backlog)
	})
}

func TestBusyDeviceFillsItsLinkAtAnyRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		for _, inputBytes := range []int{30_000, 600_000} {
			t.Run(fmt.Sprint(roundTrip, " ", inputBytes), func(t *testing.T) {
				runWithRelays(t, func(t *testing.T, f *fixture) {
					f.client = f.newLink(50, roundTrip).newClient(client.Options{})
					devices, sizes := f.newDevices(1), repeatSizes(18_000_000/inputBytes, inputBytes)
					f.runJob(devices[0], f.newJob())
					elapsed := slices.Max(f.finishLoad(f.startSizedLoad(sizes, 0, devices...)))
					require.Less(t, elapsed, computeLinkTime(sizes, 50)*105/100+roundTrip)
				})
			})
		}
	}
}
