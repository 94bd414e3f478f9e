package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// newAnsweredTracker returns a tracker with a disk up to round 10, whose peers prove rounds from 11 up.
func newAnsweredTracker(marked bool, states ...State) *Tracker {
	tracker := NewTracker(marked)
	tracker.AddDiskRound(10)
	for peer, state := range states {
		tracker.AddAnswer(record.Owner(peer), Answer{State: state, ProvenRound: 11 + uint64(peer)})
	}
	return tracker
}

func TestResumption(t *testing.T) {
	const resumed, starting, recovering = StateResumed, StateStarting, StateRecovering
	for _, test := range []struct {
		name        string
		marked      bool
		states      []State
		quorumRound uint64
		// expectedOwnRound is 0 if the seat must not resume.
		expectedOwnRound uint64
	}{
		{"five resumed answers give a fence", true, []State{resumed, resumed, resumed, resumed, resumed}, 16, 16},
		{"a marked seat waits below its fence", true, []State{resumed, resumed, resumed, resumed, resumed}, 15, 0},
		{"a starting answer gives no fence", true, []State{resumed, resumed, resumed, resumed, starting, starting}, 99, 0},
		{"a whole disk resumes if the log stops below the fence", false, []State{resumed, resumed, resumed, resumed, resumed}, 15, 10},
		{"a whole disk resumes with four answers", false, []State{starting, starting, starting, resumed}, 10, 10},
		{"three answers are too few", false, []State{resumed, resumed, resumed}, 10, 0},
		{"a recovering answer does not count", false, []State{resumed, resumed, resumed, recovering, recovering}, 10, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			tracker := newAnsweredTracker(test.marked, test.states...)
			tracker.Advance(0, test.quorumRound, test.quorumRound)
			tracker.Advance(time.Hour, test.quorumRound, test.quorumRound)
			require.Equal(t, test.expectedOwnRound != 0, tracker.IsResumed())
			require.Equal(t, max(test.expectedOwnRound, 10), tracker.GetOwnRound())
		})
	}
}

func TestGracePeriodStartsAtTheFourthAnswer(t *testing.T) {
	tracker := newAnsweredTracker(false, StateStarting, StateStarting, StateStarting)
	tracker.AddAnswer(2, Answer{State: StateStarting})
	require.Zero(t, tracker.Advance(0, 10, 10), "a repeated answer counts once")
	tracker.AddAnswer(3, Answer{State: StateStarting})
	require.Equal(t, time.Minute+GracePeriod, tracker.Advance(time.Minute, 10, 10))
	require.False(t, tracker.IsResumed())

	require.False(t, tracker.AddOwnRound(10))
	require.True(t, tracker.AddOwnRound(11), "a newer own block proves the disk stale")
	tracker.Advance(time.Hour, 10, 10)
	require.False(t, tracker.IsResumed())
}

func TestSeatWaitsWhileTheLogCanReachItsFence(t *testing.T) {
	tracker := newAnsweredTracker(false, StateResumed, StateResumed, StateResumed, StateResumed, StateResumed)
	for logRound := range uint64(30) {
		tracker.Advance(time.Duration(logRound)*GracePeriod, 10, logRound)
		require.False(t, tracker.IsResumed())
	}
}

func TestStateCoversEverySignedRound(t *testing.T) {
	tracker := newAnsweredTracker(true, StateResumed, StateResumed, StateResumed, StateResumed, StateResumed)
	tracker.Advance(0, 16, 16)
	require.Equal(t, StateRecovering, tracker.GetState(16))
	require.True(t, tracker.AddSignedRound(17))
	require.False(t, tracker.AddSignedRound(18))
	require.Equal(t, StateStarting, tracker.GetState(17))
	require.Equal(t, StateResumed, tracker.GetState(18))
}
