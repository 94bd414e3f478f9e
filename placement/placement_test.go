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
