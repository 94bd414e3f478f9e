package checkpoint

import "time"

const (
	// readInterval is the mean time between two ledger reads for one peer.
	readInterval = requestInterval / 2
	// readBurstDuration lets a peer read MaxPendingHeights consecutive heights without a wait.
	readBurstDuration = (MaxPendingHeights/MaxMessageCheckpoints + 1) * readInterval
	// repeatDelay is the time, for each checkpoint of an answer, before the same height is read again. On a slow
	// link, the peer repeats its request while the answer is on its way.
	repeatDelay = 8 * time.Millisecond
)

// readLimiter paces the ledger reads for one peer.
type readLimiter struct {
	// height is that of the last read, or 0.
	height     uint64
	lastReadAt time.Duration
	// scheduledAt is when the next read would be due if all had been readInterval apart.
	scheduledAt time.Duration
}

// admitRead reports whether the peer gets a read from height now, and counts it.
func (l *readLimiter) admitRead(now time.Duration, height, finalHeight uint64) bool {
	minInterval := readInterval
	if l.height == 0 || height >= l.height+MaxMessageCheckpoints {
		minInterval = 0
	} else if height == l.height {
		minInterval = max(time.Duration(min(finalHeight-height+1, MaxMessageCheckpoints))*repeatDelay, readInterval)
	}
	if now < l.lastReadAt+minInterval || now < l.scheduledAt-readBurstDuration {
		return false
	}
	l.height, l.lastReadAt, l.scheduledAt = height, now, max(l.scheduledAt, now)+readInterval
	return true
}
