package intake

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// Two devices each lose a job in an outage. They may be on different links, so one's upload must not delay the other.
func TestDeviceIsAdmittedBesideAnotherUploadAfterAnOutage(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		request := record.Request{Kernel: "cold-chain", KernelVersion: 1, CostMs: 1000, InputBytes: 200_000}
		otherDevice, otherRequest := record.DeviceID{Owner: device.Owner, Name: "crane"}, request
		otherRequest.JobID = record.JobID{Device: otherDevice, Sequence: 2}
		h.ApplyResult(&scheduler.Result{Records: []record.Record{
			&record.Outcome{JobID: record.JobID{Device: device, Sequence: 1}, Status: record.StatusInputUnavailable},
			&record.Outcome{JobID: record.JobID{Device: otherDevice, Sequence: 1}, Status: record.StatusInputUnavailable},
			&record.Assignment{Request: otherRequest},
		}}, h.height)
		require.Equal(t, []Code{Pending}, h.submit(signRequests(1, request, 0)...))
	})
}
