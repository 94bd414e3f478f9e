package worker_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func TestSlowRunReportsItsInputBeforeTheDeadline(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, _, _ := startGatedWorker(t)
		d := newDevice(t)
		recent := submitJob(d, 1, m)
		slow, withoutInput := newJob(1, inlineBytes, nil, m), newJob(1, inlineBytes, nil, m)
		slow.AgeMs, withoutInput.AgeMs = 20_000, 20_000
		withoutInput.assignTo(m)
		d.requireUpload(slow.assignTo(m), m)
		hasCause := func(j *job) bool {
			return slices.ContainsFunc(m.listReports(j, seatlink.ReportInput), func(r seatlink.Report) bool { return r.InputState == payload.InputPresent })
		}
		for range 2 {
			workertest.WaitUntil(t, "worker has reported its input", func() bool { return hasCause(slow) })
			require.False(t, hasCause(recent) || hasCause(withoutInput))
			m.restartSeat()
		}
	})
}
