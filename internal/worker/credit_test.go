package worker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// startOnCredit starts an upload that uses the connection's credit if it can.
func (d *device) startOnCredit(j *job, target *member) (*upload.Transfer, <-chan error) {
	request, result := j.newUpload(target), make(chan error, 1)
	request.Mode = upload.StartOnCredit
	return d.Start(request, func(err error) { result <- err }), result
}

func TestCreditLetsAnInputArriveBeforeItsTask(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const inputBytes = 100_000
		m, d := startFleet(t, 1)[0], newDevice(t)
		d.requireUpload(newJob(0, inputBytes, m, m).assignTo(m), m)
		j := newJob(0, inputBytes, m, m)
		_, result := d.startOnCredit(j, m)
		workertest.WaitUntil(t, "input has arrived", func() bool { return m.GetStats().InputBytesReceived == 2*inputBytes })
		j.assignTo(m)
		require.NoError(t, <-result)
		j.requireOutputs(m)
	})
}

func TestCreditNeedsASignatureAndIsBounded(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, d := startFleet(t, 1)[0], newDevice(t)
		known := newJob(0, streamedBytes, m, m).assignTo(m)
		unsigned := known.newUpload(m)
		unsigned.DeviceKey = nil
		require.NoError(t, d.Upload(t.Context(), unsigned))
		transfer, result := d.startOnCredit(known, m)
		require.False(t, transfer.IsOnCredit())
		require.NoError(t, <-result)

		for range 2 {
			var results []<-chan error
			for index, j := range []*job{newJob(0, streamedBytes, m, m), newJob(0, streamedBytes, m, m), newJob(0, streamedBytes, m, m)} {
				transfer, result := d.startOnCredit(j, m)
				require.Equal(t, index < upload.CreditBytes/streamedBytes, transfer.IsOnCredit())
				results = append(results, result)
			}
			for _, result := range results {
				require.ErrorIs(t, <-result, upload.ErrUnknownJob)
			}
			m.waitForMemory(streamedBytes)
		}
	})
}
