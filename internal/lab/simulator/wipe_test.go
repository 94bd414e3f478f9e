package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

// The schedule, job rate and round duration are those of labcli's TestEachSeatWipedInTurn, but no wipe waits.
func TestEachWipedSeatRecoversBeforeTheNextWipe(t *testing.T) {
	const wipeInterval, downtime = 2 * time.Second, 100 * time.Millisecond
	const jobsPerSecond, traceSeconds = 30, 13
	for _, seed := range []uint64{1, 2, 33, 34} { // The last two have bursts of rounds.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, jobs := startHonestSimulation(seed)
			for index := range time.Duration(jobsPerSecond * traceSeconds) {
				s.schedule(index*time.Second/jobsPerSecond, func() { jobs.submitJobs(1) })
			}
			s.runFor(500 * time.Millisecond)
			for _, target := range s.nodes {
				lostRound, lostHeight := target.disk.getSyncedRound(target.owner), target.disk.ledgerHeight
				target.crashProcess()
				target.disk = newWipedDisk()
				s.runFor(downtime)
				target.start()
				require.True(t, target.process.core.GetStatus().Recovering)
				s.runFor(wipeInterval - downtime)
				status := target.process.core.GetStatus()
				require.True(t, status.CaughtUp && !status.Recovering, "seat %d: %+v", target.owner, status)
				require.Greater(t, target.disk.getSyncedRound(target.owner), lostRound)
				require.Greater(t, target.disk.ledgerHeight, lostHeight)
			}
			s.requireConvergence(convergenceTimeout)
			require.Empty(t, s.checker.violations)
			require.Len(t, s.checker.jobs.logged, jobsPerSecond*traceSeconds)
		})
	}
}

func startHonestSimulation(seed uint64) (*simulation, *workload) {
	s := newSimulation(seed)
	s.consortium, s.retainedSnapshots = testconsortium.New(), 1
	s.minRoundDuration, s.maxSaveDuration = 15*time.Millisecond, 200*time.Millisecond
	s.drawSyncDuration = func() time.Duration { return s.drawDuration(100*time.Microsecond, 5*time.Millisecond) }
	s.network.setLatencies(loopback.minLatency, loopback.maxLatency)
	s.network.jitter = time.Millisecond
	jobs := s.startWorkload(s.drawLightWorkload())
	for _, member := range s.nodes {
		member.start()
	}
	s.runFor(time.Second)
	return s, jobs
}
