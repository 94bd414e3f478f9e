package traffic_test

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/seat/traffic"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	workerCount  = 3
	inputBytes   = 1 << 20
	healthyProbe = 5 * time.Millisecond
)

// fixture is the Tracker of owner 0, whose workers have answered three probes each.
type fixture struct {
	*traffic.Tracker
	t        *testing.T
	jobCount uint32
	// replicaOwners holds the other owners of each admitted job.
	replicaOwners map[record.Digest][]record.Owner
	// probeDurations holds how long each own worker takes to echo.
	probeDurations [workerCount]time.Duration
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Tracker: traffic.New(0, slog.New(slog.DiscardHandler)), t: t, replicaOwners: make(map[record.Digest][]record.Owner)}
		for index := range uint16(workerCount) {
			f.probeDurations[index] = healthyProbe
			f.AddWorker(index, "worker")
			f.EnableProbes(index, true)
			f.ApplyReport(index, &seatlink.Traffic{IncomingBytes: 10 * inputBytes})
		}
		f.getView()
		f.runFor(2 * time.Second)
		test(t, f)
	})
}

// runFor does what the dispatcher does, and returns the number of probes.
func (f *fixture) runFor(duration time.Duration) (probeCount int) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
		f.Advance()
		if index, isDue := f.StartProbe(); isDue {
			time.Sleep(f.probeDurations[index])
			f.FinishProbe(index)
			probeCount++
		}
	}
	return probeCount
}

func (f *fixture) getView() *placement.View {
	view := new(placement.View)
	for owner := range view.Owners {
		view.Owners[owner] = placement.OwnerView{Slots: workerCount, Workers: slices.Repeat([]placement.WorkerView{{Slots: 1}}, workerCount)}
	}
	f.FillView(view)
	return view
}

// admitJob places a job on the workers with index of owner 0 and two others, if it is admitted.
func (f *fixture) admitJob(deviceOwner record.Owner, index uint16) (digest record.Digest, isAdmitted bool) {
	var submission mempool.Submission
	f.jobCount++
	binary.BigEndian.PutUint32(submission.RequestDigest[:], f.jobCount)
	submission.Request.JobID.Device.Owner, submission.Request.InputBytes = deviceOwner, inputBytes
	other := record.Owner(1 + f.jobCount/workerCount%3*2)
	submission.Proposal = placement.Proposal{RelayIndex: index, Replicas: []record.WorkerID{{Index: index}, {Owner: other, Index: index}, {Owner: other + 1, Index: index}}}
	if isAdmitted = f.Admit(&submission.Request); isAdmitted {
		f.AddJobs([]mempool.Submission{submission})
		f.replicaOwners[submission.RequestDigest] = []record.Owner{other, other + 1}
	}
	return submission.RequestDigest, isAdmitted
}

// admitUntilRefused spreads at most 2,000 jobs over the workers.
func (f *fixture) admitUntilRefused(deviceOwner record.Owner) (digests []record.Digest) {
	for count := range uint16(2000) {
		digest, isAdmitted := f.admitJob(deviceOwner, count%workerCount)
		if !isAdmitted {
			break
		}
		digests = append(digests, digest)
	}
	return digests
}

// assignRelay applies the commit that makes the own worker with index the relay and a replica of a job.
func (f *fixture) assignRelay(digest record.Digest, index uint16) {
	relay := &record.Endpoint{Worker: record.WorkerID{Index: index}}
	f.ApplyResult(&scheduler.Result{NewTasks: []scheduler.Task{{Job: &scheduler.Job{RequestDigest: digest, Relay: relay}, Worker: relay.Worker, Runs: true}}})
}

func (f *fixture) certifyJobs(digests ...record.Digest) {
	for _, digest := range digests {
		f.ApplyResult(&scheduler.Result{Records: []record.Record{&record.Outcome{RequestDigest: digest, Status: record.StatusCertified}}})
	}
}

func TestInputLoadsEachLinkOnlyWhileItCrossesIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireLoaded := func(expected ...bool) {
			t.Helper()
			for owner, isLoaded := range expected {
				require.Equal(t, isLoaded, f.getView().Owners[owner].Workers[0].BytesInFlight == inputBytes, "owner %d", owner)
			}
		}
		digest, _ := f.admitJob(0, 0)
		requireLoaded(true, true, true)
		f.runFor(100 * time.Millisecond)
		requireLoaded(true, false, false)
		f.ApplyReport(0, &seatlink.Traffic{Arrivals: []record.Digest{digest}})
		requireLoaded(false, true, true)
		f.ApplyReport(0, &seatlink.Traffic{Deliveries: []seatlink.Delivery{{RequestDigest: digest, Replica: record.WorkerID{Owner: 1}}}})
		requireLoaded(false, false, true)
		f.certifyJobs(digest)
		f.admitJob(6, 0)
		requireLoaded(false, false, false)
	})
}

func TestOnlyADirectTransferMakesAnotherOwnersLinkSlow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		getRate := func(owner int) uint64 { return f.getView().Owners[owner].Workers[0].LinkBytesPerSecond }
		f.ApplyReport(0, &seatlink.Traffic{Deliveries: []seatlink.Delivery{
			{Replica: record.WorkerID{Owner: 1}, Result: seatlink.DeliveryDirect, LagMicroseconds: 200_000},
			{Replica: record.WorkerID{Owner: 2}, Result: seatlink.DeliveryIndirect, LagMicroseconds: 200_000},
			{Replica: record.WorkerID{Owner: 3}, Result: seatlink.DeliveryDirect},
			{Replica: record.WorkerID{Owner: 3, Index: 60_000}, Result: seatlink.DeliveryFailed},
		}})
		require.Less(t, getRate(1), getRate(6)/10)
		require.Equal(t, getRate(6), getRate(2), "a forwarder cannot frame its receiver")
		require.Equal(t, getRate(6), getRate(3), "an instant confirmation gains nothing")
		f.runFor(20 * time.Second)
		require.InEpsilon(t, getRate(6), getRate(1), 0.1)
	})
}

func TestSlowLinkIsNamedAndRecoversWithoutJobs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.probeDurations[1] = 10 * healthyProbe
		f.runFor(time.Second)
		require.Equal(t, seatlink.LinkSlow, f.GetLinkStatus(1).State)
		require.Equal(t, seatlink.LinkHealthy, f.GetLinkStatus(0).State)
		for index := range uint16(workerCount) {
			f.ApplyReport(index, new(seatlink.Traffic))
		}
		f.probeDurations[1] = healthyProbe
		f.runFor(3 * time.Second)
		require.Equal(t, seatlink.LinkHealthy, f.GetLinkStatus(1).State)
		require.Zero(t, f.runFor(time.Minute), "idle links get no probe")
	})
}

func TestOverdueProbeMarksASlowLinkButNotABusyOne(t *testing.T) {
	for mbitPerSecond, expected := range map[uint64]seatlink.LinkState{100: seatlink.LinkSlow, 1000: seatlink.LinkHealthy} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			time.Sleep(time.Second)
			f.Advance()
			index, isDue := f.StartProbe()
			require.True(t, isDue)
			const ticksPerSecond = 50
			for range ticksPerSecond / 5 {
				time.Sleep(time.Second / ticksPerSecond)
				f.ApplyReport(index, &seatlink.Traffic{ReceivedBytes: mbitPerSecond * 1e6 / 8 / ticksPerSecond})
				f.Advance()
			}
			require.Equal(t, expected, f.GetLinkStatus(index).State)
		})
	}
}

func TestAdmissionFollowsTheLinksAndNotTheDevices(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.admitUntilRefused(0)
		require.InDelta(t, workerCount*int(250*time.Millisecond/healthyProbe), len(first), workerCount)
		f.runFor(time.Second)
		second := f.admitUntilRefused(0)
		require.Len(t, second, 2000, "the probes are prompt, so the inputs wait for their devices")

		for _, digest := range slices.Concat(first, second) {
			f.RemoveJob(digest)
		}
		f.probeDurations = [...]time.Duration{200 * time.Millisecond, 200 * time.Millisecond, 200 * time.Millisecond}
		f.runFor(30 * time.Second)
		third := f.admitUntilRefused(0)
		require.InDelta(t, workerCount*5, len(third), workerCount)
		for index := range uint16(workerCount) {
			require.NotEqual(t, seatlink.LinkSlow, f.GetLinkStatus(index).State, "no link is slower than the others")
		}
		f.ApplyReport(0, &seatlink.Traffic{Arrivals: third})
		require.NotEmpty(t, f.admitUntilRefused(0))
	})
}

func TestAdmissionStopsWhileInputsDoNotLeaveTheRelays(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		digests := f.admitUntilRefused(0)
		f.ApplyReport(0, &seatlink.Traffic{Arrivals: digests})
		f.runFor(2 * time.Second)
		require.Empty(t, f.admitUntilRefused(0))
		f.certifyJobs(digests...)
		f.runFor(100 * time.Millisecond)
		require.NotEmpty(t, f.admitUntilRefused(0))
	})
}

func TestOverdueInputsOfAnotherOwnerStopOnlyItsJobs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.admitUntilRefused(5)
		f.runFor(2 * time.Second)
		require.Empty(t, f.admitUntilRefused(5))
		require.NotEmpty(t, f.admitUntilRefused(6))
		require.NotEmpty(t, f.admitUntilRefused(0))
	})
}

func TestRelayThatNoDeviceContactsIsUnreachable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		isAvoided := func() bool { return f.getView().Owners[0].Workers[1].Unreachable }
		for count := range uint16(3 * workerCount) {
			digest, _ := f.admitJob(0, count%workerCount)
			f.assignRelay(digest, count%workerCount)
			f.ApplyReport(0, &seatlink.Traffic{DeviceOffers: 1})
			if count%workerCount != 2 { // The devices of the third worker's jobs have gone away.
				f.certifyJobs(digest)
			}
		}
		f.runFor(time.Second)
		for index, expected := range []seatlink.LinkState{seatlink.LinkHealthy, seatlink.LinkUnreachable, seatlink.LinkHealthy} {
			require.Equal(t, expected, f.GetLinkStatus(uint16(index)).State)
		}
		require.True(t, isAvoided())
		f.runFor(10 * time.Second)
		require.False(t, isAvoided(), "one job tests the worker")
		f.admitJob(0, 1)
		require.True(t, isAvoided())
		f.ApplyReport(1, &seatlink.Traffic{DeviceOffers: 1})
		require.False(t, isAvoided())
	})
}

func TestOnlyTheAssignedRelayCanMissAnOffer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for count := range uint16(10) {
			digest, _ := f.admitJob(0, 0)
			f.assignRelay(digest, 1+count%2) // The log has repaired the proposal, or taken that of a rival.
			f.ApplyReport(1, &seatlink.Traffic{DeviceOffers: 1})
			f.certifyJobs(digest)
		}
		f.runFor(time.Second)
		for index, expected := range []seatlink.LinkState{seatlink.LinkHealthy, seatlink.LinkHealthy, seatlink.LinkUnreachable} {
			require.Equal(t, expected, f.GetLinkStatus(uint16(index)).State, "worker %d", index)
		}
	})
}

func TestOffersThatPrecedeTheirRequestsAreNotMissed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const jobCount = 5
		f.ApplyReport(0, &seatlink.Traffic{DeviceOffers: jobCount})
		f.runFor(100 * time.Millisecond)
		for range jobCount {
			digest, _ := f.admitJob(0, 0)
			f.assignRelay(digest, 0)
			f.certifyJobs(digest)
		}
		f.runFor(time.Second)
		require.Equal(t, seatlink.LinkHealthy, f.GetLinkStatus(0).State)
	})
}
