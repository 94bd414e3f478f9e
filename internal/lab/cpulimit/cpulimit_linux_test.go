package cpulimit

import (
	"context"
	"math"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
)

func TestBudgetGivesABusyProcessItsLimit(t *testing.T) {
	for _, test := range []struct{ demand, limit, expected float64 }{{4, 0.2, 0.2}, {4, 2.5, 2.5}, {0.3, 0.5, 0.3}, {4, math.Inf(1), 4}} {
		const pollCount = 10_000
		var account budget
		var total, usedTime time.Duration
		for range pollCount {
			if account.charge(usedTime, pollInterval, test.limit) {
				usedTime = 0
			} else {
				usedTime = time.Duration(test.demand * float64(pollInterval))
			}
			total += usedTime
		}
		require.InEpsilon(t, test.expected, float64(total)/float64(pollCount*pollInterval), 0.01, "%+v", test)
	}
}

func TestIdleTimeIsNotSaved(t *testing.T) {
	var account budget
	require.False(t, account.charge(0, time.Hour, 1))
	require.True(t, account.charge(burstTime+2*pollInterval, pollInterval, 1))
}

func TestBusyProcessIsStoppedAndThenReleased(t *testing.T) {
	list, err := faults.Parse([]byte(`[{"action":"limit_cpu","cores":0.001,"target":"all"},{"action":"limit_cpu","cores":8,"target":"seat:0"}]`))
	require.NoError(t, err)
	schedule := faults.NewSchedule(list, faults.NewSeatTarget(0), time.Hour)
	schedule.SetStart(time.Now())
	busy := exec.Command("sh", "-c", "while :; do :; done")
	require.NoError(t, busy.Start())
	t.Cleanup(func() { _, _ = busy.Process.Kill(), busy.Wait() })
	getCPUTime := func() time.Duration {
		cpuTime, _ := readCPUTime(busy.Process.Pid)
		return cpuTime
	}
	var stopCount atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- Enforce(ctx, busy.Process.Pid, schedule, func() { stopCount.Add(1) }) }()
	require.Eventually(t, func() bool {
		before := getCPUTime()
		time.Sleep(200 * time.Millisecond)
		return stopCount.Load() > 0 && getCPUTime() == before
	}, time.Minute, time.Millisecond)

	cancel()
	require.NoError(t, <-result)
	stoppedTime := getCPUTime()
	require.Eventually(t, func() bool { return getCPUTime() > stoppedTime+20*time.Millisecond }, time.Minute, pollInterval)
}
