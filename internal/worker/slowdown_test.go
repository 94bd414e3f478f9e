package worker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func (m *member) getSlowdownPercent() uint16 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastStatus.SlowdownPercent
}

func TestSlowdownOfAnIdleWorkerExpires(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, started, release := startGatedWorker(t)
		j := submitJob(newDevice(t), 1, m)
		<-started
		time.Sleep(3 * time.Second)
		release <- struct{}{}
		j.requireOutputs(m)
		m.endTask(j)
		time.Sleep(time.Minute)
		require.Greater(t, m.getSlowdownPercent(), uint16(1000))
		time.Sleep(70 * time.Second)
		require.Zero(t, m.getSlowdownPercent())
	})
}
