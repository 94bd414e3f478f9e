package cli

import (
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/manifest"
)

// progressInterval is the time before the first progress line, and between two of them.
const progressInterval = time.Second

// auditProgressInterval is longer, because an audit can take minutes.
const auditProgressInterval = 5 * time.Second

// newHeightReporter returns a function that reports a long audit on standard error.
func newHeightReporter(out *console) func(height uint64) {
	lastLineTime := time.Now()
	return func(height uint64) {
		if time.Since(lastLineTime) >= auditProgressInterval {
			out.logf("reading height %d", height)
			lastLineTime = time.Now()
		}
	}
}

// newProgressObserver returns an observer that reports slow uploads and refusals on standard error.
func newProgressObserver(out *console, m *manifest.Manifest) func(client.Event) {
	var mutex sync.Mutex
	lastLineTime := time.Now()
	return func(event client.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		if event.Kind == client.EventUpload {
			out.hasActivity.Store(true)
		}
		due := time.Since(lastLineTime) >= progressInterval
		switch {
		case event.Kind == client.EventRenumbered:
			out.logf("the job's ID was already used for other content; it continues as %s", m.FormatJobID(event.JobID))
		case event.Kind == client.EventUpload && due:
			out.logf("uploading %s: %d of %d bytes (%d%%)", m.FormatJobID(event.JobID), event.UploadedBytes, event.InputBytes, 100*event.UploadedBytes/max(1, event.InputBytes))
		case event.Kind == client.EventRefusal && due:
			out.logf("refused (%s), retry-after %s; retrying", event.Refusal.Reason, event.Refusal.RetryAfter)
		default:
			return
		}
		lastLineTime = time.Now()
	}
}
