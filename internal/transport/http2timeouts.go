package transport

import (
	"io"
	"sync"
	"time"
)

const (
	// http2PingInterval without a frame from the client makes net/http send a ping.
	http2PingInterval = 30 * time.Second
	http2PingTimeout  = 15 * time.Second
	http2WriteTimeout = 30 * time.Second
	// maxDrainTime bounds how long a ping may wait behind downloads. It covers 7 MiB at 64 KiB a minute.
	maxDrainTime = 2 * time.Hour
)

// http2Timeouts replaces the ping and write timeouts of net/http, which are the same for every connection.
// A download needs longer ones: its client reads a ping only after all the bytes in its receive buffer.
type http2Timeouts struct {
	conn io.Closer

	mutex sync.Mutex
	// The rest is guarded by mutex. timer is nil after stopTimer.
	timer    *time.Timer
	readTime time.Time
	// isPingDue is true if timer has fired at least http2PingInterval after readTime.
	isPingDue bool
	// chunkDeadline is the latest write deadline of a download's chunk.
	chunkDeadline time.Time
	// drainDeadline is when the slowest permitted client has read all chunks.
	drainDeadline time.Time
}

// startHTTP2Timeouts closes conn if its client stays silent after a ping.
func startHTTP2Timeouts(conn io.Closer) *http2Timeouts {
	t := &http2Timeouts{conn: conn, readTime: time.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(http2PingInterval, func() {
		if t.checkExpiry() {
			_ = t.conn.Close() // net/http sees the failed read.
		}
	})
	return t
}

// ExtendTimeouts precedes each chunk of a download, whose write may block for writeTimeout. The client then has a
// further drainTime to answer a ping. It does nothing unless the connection uses HTTP/2.
func (l *Lease) ExtendTimeouts(writeTimeout, drainTime time.Duration) {
	if l == nil || l.http2Timeouts == nil {
		return
	}
	t, now := l.http2Timeouts, time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.chunkDeadline = now.Add(max(t.chunkDeadline.Sub(now), writeTimeout))
	t.drainDeadline = now.Add(min(max(t.drainDeadline.Sub(now), 0)+drainTime, maxDrainTime))
}

func (t *http2Timeouts) getWriteDeadline() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	return now.Add(max(t.chunkDeadline.Sub(now), http2WriteTimeout))
}

func (t *http2Timeouts) recordRead() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readTime, t.isPingDue = time.Now(), false
}

// checkExpiry reports whether the client has missed a ping, and otherwise restarts the timer.
func (t *http2Timeouts) checkExpiry() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch silence := time.Since(t.readTime); {
	case t.timer == nil:
	case silence < http2PingInterval:
		t.timer.Reset(http2PingInterval - silence)
	case !t.isPingDue || time.Now().Before(t.drainDeadline):
		// The timeout starts now, since a process that was paused has only just sent its ping.
		t.isPingDue = !time.Now().Before(t.drainDeadline)
		t.timer.Reset(http2PingTimeout)
	default:
		return true
	}
	return false
}

func (t *http2Timeouts) stopTimer() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}
