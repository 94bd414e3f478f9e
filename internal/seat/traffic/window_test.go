package traffic_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// deliverInput reports that the replicas of owners have the input of a job on the workers with index 0.
func (f *fixture) deliverInput(digest record.Digest, owners ...record.Owner) {
	var report seatlink.Traffic
	for _, owner := range owners {
		report.Deliveries = append(report.Deliveries, seatlink.Delivery{RequestDigest: digest, Replica: record.WorkerID{Owner: owner}})
	}
	f.ApplyReport(0, &report)
}

func TestWindowKeepsABottleneckBusyWithAShortQueue(t *testing.T) {
	for _, inputsPerTick := range []int{1, 8, 64} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const tickDuration = 20 * time.Millisecond
			var queue []record.Digest
			for tick := range 500 {
				for range 2 * inputsPerTick {
					if digest, isAdmitted := f.admitJob(0, 0); isAdmitted {
						f.ApplyReport(0, &seatlink.Traffic{Arrivals: []record.Digest{digest}})
						queue = append(queue, digest)
					}
				}
				if tick >= 250 {
					require.GreaterOrEqual(t, len(queue), inputsPerTick, "the bottleneck is idle at tick %d", tick)
					require.Less(t, time.Duration(len(queue)/inputsPerTick)*tickDuration, 500*time.Millisecond, "queue time at tick %d", tick)
				}
				time.Sleep(tickDuration)
				f.Advance()
				servedCount := min(inputsPerTick, len(queue))
				for _, digest := range queue[:servedCount] {
					f.deliverInput(digest, f.replicaOwners[digest]...)
				}
				queue = queue[servedCount:]
			}
		})
	}
}

func TestTwoOwnersThatConfirmNothingCauseNoRefusal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 500 {
			digest, isAdmitted := f.admitJob(0, 0)
			require.True(t, isAdmitted)
			f.ApplyReport(0, &seatlink.Traffic{Arrivals: []record.Digest{digest}})
			f.deliverInput(digest, slices.DeleteFunc(f.replicaOwners[digest], func(owner record.Owner) bool { return owner <= 2 })...)
			f.runFor(20 * time.Millisecond)
		}
	})
}

func TestViewHasTheRateOfEachOwnersRelays(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		assignment := &record.Assignment{Request: record.Request{InputBytes: inputBytes}, Relay: &record.Endpoint{Worker: record.WorkerID{Owner: 4}}}
		for range 1000 {
			time.Sleep(20 * time.Millisecond)
			f.Advance()
			f.ApplyResult(&scheduler.Result{Records: []record.Record{assignment}})
		}
		require.InEpsilon(t, 50*inputBytes, f.getView().Owners[4].RelayBytesPerSecond, 0.05)
		require.Zero(t, f.getView().Owners[3].RelayBytesPerSecond)
	})
}

func TestOwnerThatUploadsLessThanTheOthersIsRefusedLater(t *testing.T) {
	countAdmitted := func(busiestOwner record.Owner) (admittedCount int) {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			var digests []record.Digest
			for range 30 {
				digest, _ := f.admitJob(0, 0)
				digests = append(digests, digest)
			}
			f.ApplyReport(0, &seatlink.Traffic{Arrivals: digests})
			f.runFor(100 * time.Millisecond)
			for _, digest := range digests[:20] {
				f.deliverInput(digest, f.replicaOwners[digest]...)
			}
			relay := &record.Endpoint{Worker: record.WorkerID{Owner: busiestOwner}}
			f.ApplyResult(&scheduler.Result{Records: []record.Record{&record.Assignment{Request: record.Request{InputBytes: inputBytes}, Relay: relay}}})
			admittedCount = len(f.admitUntilRefused(0))
		})
		return admittedCount
	}
	require.Greater(t, countAdmitted(4), countAdmitted(0))
}

func TestRetryAfterGrowsWithTheBacklogOfOneOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		admittedCount := len(f.admitUntilRefused(0))
		require.Equal(t, 50*time.Millisecond, f.GetRetryAfter(0))
		for range 10 * admittedCount {
			f.admitJob(0, 0)
		}
		require.InEpsilon(t, 500*time.Millisecond, f.GetRetryAfter(0), 0.01)
		require.Equal(t, 50*time.Millisecond, f.GetRetryAfter(1))
		f.runFor(10 * time.Second)
		require.Equal(t, 50*time.Millisecond, f.GetRetryAfter(0))
	})
}
