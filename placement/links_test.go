package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const gigabit = 125_000_000

// newLinkedView returns an idle view in which every link has a gigabit.
func newLinkedView() *placement.View {
	view := newIdleView()
	for _, owner := range view.Owners {
		for index := range owner.Workers {
			owner.Workers[index].LinkBytesPerSecond = gigabit
		}
	}
	return view
}

// proposeWithUplink places 300 jobs of 1 MB of owner 0, each against a new view after edit.
func proposeWithUplink(t *testing.T, uplink placement.Uplink, edit func(*placement.View)) (proposals []placement.Proposal) {
	policy, err := placement.New("", placement.Options{})
	require.NoError(t, err)
	for range 300 {
		view := newLinkedView()
		edit(view)
		batch, err := policy.Propose(t.Context(), view, []placement.Job{{InputBytes: 1_000_000, Uplink: uplink}})
		require.NoError(t, err)
		require.Len(t, batch[0].Replicas, record.VoteQuorum)
		proposals = append(proposals, batch[0])
	}
	return proposals
}

func TestLoadAwareAvoidsLoadedAndSlowLinks(t *testing.T) {
	for _, proposal := range proposeWithUplink(t, placement.Uplink{}, func(view *placement.View) {
		for index := range workerCount {
			view.Owners[1].Workers[index].LinkBytesPerSecond = gigabit / 10
			for _, owner := range view.Owners {
				owner.Workers[index].BytesInFlight = uint64(index%2) * 5_000_000
			}
		}
	}) {
		for _, replica := range proposal.Replicas {
			require.True(t, replica.Owner != 1 && replica.Index%2 == 0, "replica %v", replica)
		}
	}
}

func TestDeviceKeepsItsHomeWhileThatCanRelay(t *testing.T) {
	const homeIndex = 3
	for name, test := range map[string]struct {
		edit   func(home *placement.WorkerView)
		isKept bool
	}{
		"long queue":   {func(home *placement.WorkerView) { home.BytesInFlight = 8_000_000 }, true},
		"no free slot": {func(home *placement.WorkerView) { home.RunCount = slots }, true},
		"down":         {func(home *placement.WorkerView) { home.Slots = 0 }, false},
		"unreachable":  {func(home *placement.WorkerView) { home.Unreachable = true }, false},
	} {
		for _, proposal := range proposeWithUplink(t, placement.Uplink{HasHome: true, HomeIndex: homeIndex}, func(view *placement.View) { test.edit(&view.Owners[0].Workers[homeIndex]) }) {
			require.Equal(t, test.isKept, proposal.RelayIndex == homeIndex, name)
		}
	}
}

func TestSlowerWorkersRelieveAFastOneThatIsNearlyFull(t *testing.T) {
	for _, proposal := range proposeWithUplink(t, placement.Uplink{}, func(view *placement.View) {
		for _, owner := range view.Owners {
			for index := range owner.Workers {
				owner.Workers[index].DelayMicroseconds = 20_000
			}
			owner.Workers[0].RunCount, owner.Workers[0].DelayMicroseconds = slots-1, 0
		}
	}) {
		for _, replica := range proposal.Replicas {
			require.NotZero(t, replica.Index)
		}
	}
}
