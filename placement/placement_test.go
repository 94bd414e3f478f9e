package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const workerCount, slots = 20, 64

func newIdleView() *placement.View {
	view := new(placement.View)
	for index := range view.Owners {
		view.Owners[index] = placement.OwnerView{Slots: workerCount * slots, Workers: slices.Repeat([]placement.WorkerView{{Slots: slots}}, workerCount)}
	}
	return view
}

// proposeJobs places jobCount jobs of owner 0.
func proposeJobs(t *testing.T, name string, options placement.Options, view *placement.View, jobCount int) []placement.Proposal {
	policy, err := placement.New(name, options)
	require.NoError(t, err)
	proposals, err := policy.Propose(t.Context(), view, make([]placement.Job, jobCount))
	require.NoError(t, err)
	require.Len(t, proposals, jobCount)
	return proposals
}

func TestNewRejectsBadArguments(t *testing.T) {
	_, err := placement.New("fastest", placement.Options{})
	require.ErrorContains(t, err, `expected "load-aware" or "random"`)
	_, err = placement.New("", placement.Options{ExtraReplicas: 3})
	require.ErrorContains(t, err, "range 0 to 2")
}

func TestReplicasAreOnDistinctOwners(t *testing.T) {
	for _, name := range []string{placement.NameLoadAware, placement.NameRandom} {
		for _, proposal := range proposeJobs(t, name, placement.Options{ExtraReplicas: 1}, newIdleView(), 100) {
			owners := map[record.Owner]bool{}
			for _, replica := range proposal.Replicas {
				owners[replica.Owner] = true
			}
			require.Len(t, owners, record.VoteQuorum+1)
		}
		require.Empty(t, proposeJobs(t, name, placement.Options{}, new(placement.View), 1)[0].Replicas)
	}
}

func TestLoadAwareSkipsWhatTheSchedulerWouldRepair(t *testing.T) {
	view := newIdleView()
	view.Owners[0].Suspects[1], view.Owners[2].Slots = true, 0
	view.Owners[3].Workers[0].Slots, view.Owners[3].Workers[1].AvoidedBy[0] = 0, true
	for _, proposal := range proposeJobs(t, "", placement.Options{}, view, 500) {
		for _, replica := range proposal.Replicas {
			require.False(t, replica.Owner == 1 || replica.Owner == 2 || replica.Owner == 3 && replica.Index < 2, "replica %v", replica)
		}
	}
}

func TestLoadAwareRunsOnTheRelayWithFewPartners(t *testing.T) {
	partners := map[[2]record.WorkerID]bool{}
	for _, proposal := range proposeJobs(t, "", placement.Options{}, newIdleView(), 800) {
		relay := record.WorkerID{Index: proposal.RelayIndex}
		require.Equal(t, relay, proposal.Replicas[0])
		for _, replica := range proposal.Replicas[1:] {
			partners[[2]record.WorkerID{relay, replica}] = true
		}
	}
	require.LessOrEqual(t, len(partners)/workerCount, record.OwnerCount)
}

func TestLoadAwareFillsTheFleetEvenly(t *testing.T) {
	view := newIdleView()
	proposeJobs(t, "", placement.Options{}, view, record.OwnerCount*workerCount*slots*9/10/record.VoteQuorum)
	for _, owner := range view.Owners {
		for _, worker := range owner.Workers {
			require.LessOrEqual(t, worker.RunCount, uint32(slots))
		}
	}
}

// countRunsByWorker places jobs of owner 0, each against a copy of one view in which every worker is 80%
// utilized until edit. It returns the runs on owner 1, whose workers have slotCounts.
func countRunsByWorker(t *testing.T, ownWorkerCount int, slotCounts []uint32, edit func([]placement.WorkerView)) []float64 {
	const jobCount = 20_000
	policy, err := placement.New("", placement.Options{})
	require.NoError(t, err)
	runCounts := make([]float64, len(slotCounts))
	for range jobCount {
		view := new(placement.View)
		for index, counts := range [][]uint32{slices.Repeat([]uint32{50}, ownWorkerCount), slotCounts, {50}} {
			owner := &view.Owners[index]
			for _, slotCount := range counts {
				owner.Workers = append(owner.Workers, placement.WorkerView{Slots: slotCount, RunCount: slotCount * 8 / 10})
				owner.Slots, owner.RunCount = owner.Slots+slotCount, owner.RunCount+slotCount*8/10
			}
		}
		edit(view.Owners[1].Workers)
		proposals, err := policy.Propose(t.Context(), view, make([]placement.Job, 1))
		require.NoError(t, err)
		runCounts[proposals[0].Replicas[slices.IndexFunc(proposals[0].Replicas, func(id record.WorkerID) bool { return id.Owner == 1 })].Index]++
	}
	return runCounts
}

func TestLoadAwareSpreadsRunsBySlotsUnderAStaleView(t *testing.T) {
	for name, test := range map[string]struct {
		ownWorkerCount int
		slotCounts     []uint32
		tolerance      float64
	}{
		"equal slots":                  {8, slices.Repeat([]uint32{50}, 8), 0.001},
		"unequal slots":                {4, []uint32{10, 20, 50, 120}, 0.002},
		"more workers than a window":   {40, slices.Repeat([]uint32{50}, 40), 0.1},
		"far more workers than relays": {2, slices.Repeat([]uint32{50}, 60), 0.1},
	} {
		var runSum, slotSum float64
		runCounts := countRunsByWorker(t, test.ownWorkerCount, test.slotCounts, func([]placement.WorkerView) {})
		for index, runCount := range runCounts {
			runSum, slotSum = runSum+runCount, slotSum+float64(test.slotCounts[index])
		}
		for index, runCount := range runCounts {
			require.InEpsilon(t, runSum*float64(test.slotCounts[index])/slotSum, runCount, test.tolerance, "%s: worker %d", name, index)
		}
	}
}

func TestLoadAwarePrefersALessLoadedWorkerWithoutOverfillingIt(t *testing.T) {
	runCounts := countRunsByWorker(t, 4, []uint32{50, 50, 50, 50}, func(workers []placement.WorkerView) {
		workers[0].RunCount, workers[1].RunCount = 35, 60
	})
	require.InEpsilon(t, 1.3, runCounts[0]/runCounts[2], 0.02)
	require.Less(t, runCounts[1], runCounts[2]/100)
}
