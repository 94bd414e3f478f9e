package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSlowUploadPrintsOneLinePerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		observe := newProgressObserver(&console{stderr: &output}, testconsortium.New().Manifest)
		id := record.JobID{Device: record.DeviceID{Name: "gate"}, Sequence: 3}
		for step := 1; step <= 25; step++ {
			time.Sleep(100 * time.Millisecond)
			observe(client.Event{Kind: client.EventUpload, JobID: id, UploadedBytes: 40 * step, InputBytes: 1000})
		}
		require.Equal(t, "uploading owner0/gate/3: 400 of 1000 bytes (40%)\nuploading owner0/gate/3: 800 of 1000 bytes (80%)\n", output.String())
	})
}

func TestLongAuditPrintsItsHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stderr strings.Builder
		reportHeight := newHeightReporter(&console{stderr: &stderr})
		for height := range uint64(12) {
			reportHeight(height)
			time.Sleep(time.Second)
		}
		require.Equal(t, "reading height 5\nreading height 10\n", stderr.String())
	})
}

// An upload has no deadline, and may take longer than outboxStallTimeout.
func TestOnlyUploadProgressKeepsACommandWaiting(t *testing.T) {
	out := &console{stderr: io.Discard}
	observe := newProgressObserver(out, testconsortium.New().Manifest)
	observe(client.Event{Kind: client.EventRefusal, Refusal: new(client.RefusedError)})
	require.False(t, out.pollOutputActivity())
	observe(client.Event{Kind: client.EventUpload, UploadedBytes: 1, InputBytes: 2})
	require.True(t, out.pollOutputActivity())
}
