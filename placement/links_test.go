package placement_test

import (
	"slices"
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

func TestDeviceKeepsItsHomeUnlessAMoveGains(t *testing.T) {
	const homeIndex = 3
	for name, test := range map[string]struct {
		edit                       func(home *placement.WorkerView)
		roundTripMs                uint16
		minMoveCount, maxMoveCount int
	}{
		"short queue":                {func(home *placement.WorkerView) { home.BytesInFlight = 1_000_000 }, 1, 0, 0},
		"long queue":                 {func(home *placement.WorkerView) { home.BytesInFlight = 8_000_000 }, 1, 300, 300},
		"long queue, distant device": {func(home *placement.WorkerView) { home.BytesInFlight = 8_000_000 }, 100, 1, 10},
		"full slots, distant device": {func(home *placement.WorkerView) { home.RunCount = slots }, 100, 0, 2},
		"no free slot":               {func(home *placement.WorkerView) { home.RunCount = slots }, 1, 5, 40},
		"down":                       {func(home *placement.WorkerView) { home.Slots = 0 }, 2000, 300, 300},
		"unreachable":                {func(home *placement.WorkerView) { home.Unreachable = true }, 2000, 300, 300},
	} {
		uplink := placement.Uplink{HasHome: true, HomeIndex: homeIndex, RoundTripMs: test.roundTripMs}
		proposals := proposeWithUplink(t, uplink, func(view *placement.View) { test.edit(&view.Owners[0].Workers[homeIndex]) })
		moveCount := len(slices.DeleteFunc(proposals, func(proposal placement.Proposal) bool { return proposal.RelayIndex == homeIndex }))
		require.True(t, test.minMoveCount <= moveCount && moveCount <= test.maxMoveCount, "%s: %d moves", name, moveCount)
	}
}

func TestOnlyAFastDeviceBypassesFullRelays(t *testing.T) {
	for _, isFast := range []bool{false, true} {
		for _, proposal := range proposeWithUplink(t, placement.Uplink{IsFast: isFast}, func(view *placement.View) {
			for index := range workerCount {
				view.Owners[0].Workers[index].BytesInFlight = gigabit / 2
			}
		}) {
			require.Equal(t, isFast, proposal.RelayIndex == placement.NoRelay)
			require.Equal(t, isFast, proposal.Replicas[0].Owner != 0)
		}
	}
}

func TestLoadAwareSparesTheOwnerWhoseRelaysTakeMostUploads(t *testing.T) {
	var replicaCounts [record.OwnerCount]int
	for _, proposal := range proposeWithUplink(t, placement.Uplink{}, func(view *placement.View) {
		for owner := range view.Owners {
			view.Owners[owner].RelayBytesPerSecond = gigabit
		}
		view.Owners[3].RelayBytesPerSecond = 4 * gigabit
	}) {
		for _, replica := range proposal.Replicas {
			replicaCounts[replica.Owner]++
		}
	}
	require.Zero(t, replicaCounts[3])
	require.Equal(t, 300, replicaCounts[0], "the own replica is the relay, and adds no transfer")
}
