package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Three of 28 workers stop, each of which is a relay, a forwarder and a replica. A job repeats the part of a run that it has lost,
// and the limits apply to the rest of its added latency. That includes a pass through the log, which takes 50 to 75 ms here.
func TestLostWorkersCostLittleBeyondTheirRuns(t *testing.T) {
	t.Parallel()
	const faultOffset = 1500 * time.Millisecond
	for name, test := range map[string]struct {
		losesPower, stopsBusiestSeat bool
		maxDelay                     time.Duration
	}{
		"killed":           {maxDelay: 250 * time.Millisecond},
		"silent":           {losesPower: true, maxDelay: 350 * time.Millisecond},
		"silent with seat": {losesPower: true, stopsBusiestSeat: true, maxDelay: 650 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := loadRun{
				slotCount: 32, workersPerOwner: 4, clientsPerOwner: 12, inputBytes: 100_000, shares: portShares, duration: faultOffset + time.Second, getLoad: scaleTraffic(0.5),
				addFaults: func(s *simulation) {
					s.schedule(faultOffset, func() {
						for _, index := range []int{0, 13, 22} {
							s.workload.workers[index].running.stopProgram(test.losesPower)
						}
						if test.stopsBusiestSeat {
							s.nodes[0].running.pauseTime = time.Hour
						}
					})
				},
			}.run(t)
			var maxDelay time.Duration
			for _, j := range r.workload.jobs {
				runDuration, endedAt := time.Duration(j.request.CostMs)*time.Millisecond*17/16, j.history.endedAt
				if !j.hasEnded {
					endedAt = r.now
				}
				lostDuration := min(max(r.startTime+faultOffset-j.history.submittedAt, 0), runDuration)
				maxDelay = max(maxDelay, endedAt-j.history.submittedAt-runDuration-lostDuration)
			}
			t.Logf("the longest delay is %v", maxDelay)
			require.Less(t, maxDelay, test.maxDelay)
			require.Greater(t, r.getPercentile(99, 0, allOwners...), 250*time.Millisecond, "jobs have lost runs")
			require.Zero(t, r.countRefusedJobs(allOwners...))
		})
	}
}
