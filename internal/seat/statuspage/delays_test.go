package statuspage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

const observationInterval = 50 * time.Millisecond

// roundDriver observes rounds that advance by roundsPerStep in each observationInterval.
type roundDriver struct {
	*Page
	progress      Progress
	roundsPerStep uint64
}

// runFor leaves the rounds of the paused seats as they are. With three of them the quorum's round stays too.
func (d *roundDriver) runFor(duration time.Duration, paused ...record.Owner) {
	for range duration / observationInterval {
		time.Sleep(observationInterval)
		earlier, nextRound := d.progress.Rounds, d.progress.QuorumRound+1
		if len(paused) < record.VoteQuorum {
			d.progress.QuorumRound += d.roundsPerStep
			nextRound = d.progress.QuorumRound
		}
		for owner := range d.progress.Rounds {
			d.progress.Rounds[owner] = nextRound
		}
		for _, owner := range paused {
			d.progress.Rounds[owner] = earlier[owner]
		}
		d.ObserveProgress(d.progress)
	}
}

// pauseSelf lets duration pass without an observation.
func (d *roundDriver) pauseSelf(duration time.Duration) {
	time.Sleep(duration)
	late := d.progress
	late.Lateness = duration
	d.ObserveProgress(late)
}

func (d *roundDriver) countDelays() (counts [record.OwnerCount]int) {
	for owner, summary := range d.delays.summarize() {
		counts[owner] = summary.Count
	}
	return counts
}

func TestStutterIsRememberedForFiveMinutesAtAnyRoundRate(t *testing.T) {
	for _, roundsPerStep := range []uint64{1, 25} {
		synctest.Test(t, func(t *testing.T) {
			d := roundDriver{Page: New(Config{}), roundsPerStep: roundsPerStep}
			d.runFor(2*time.Second, 6) // A seat that starts late is not behind.
			d.runFor(time.Second)
			d.runFor(150*time.Millisecond, 2)
			for range 4 {
				d.runFor(700*time.Millisecond, 3)
				require.True(t, d.delays.summarize()[3].IsOngoing)
				d.runFor(700 * time.Millisecond)
			}
			d.runFor(4 * time.Minute)
			require.Equal(t, [...]int{3: 4, 6: 0}, d.countDelays())
			require.InDelta(t, 700, d.delays.summarize()[3].LongestMs, 50)
			d.runFor(time.Minute)
			require.Zero(t, d.countDelays())
		})
	}
}

func TestStallBlamesTheAbsentSeatsAndOwnPauseNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := roundDriver{Page: New(Config{}), roundsPerStep: 1}
		d.runFor(time.Second)
		d.runFor(3*time.Second, 4, 5, 6)
		d.runFor(time.Second)
		d.pauseSelf(2 * time.Second)
		d.runFor(time.Second)
		d.progress.QuorumRound = 0 // A new epoch.
		d.runFor(time.Second)
		require.Equal(t, [...]int{1, 0, 0, 0, 1, 1, 1}, d.countDelays())
	})
}
