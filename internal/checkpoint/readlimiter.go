package checkpoint

import "time"

const (
	// readInterval is the mean time between two ledger reads for one peer.
	readInterval = requestInterval / 2
	// readBurstDuration lets a peer read MaxPendingHeights consecutive heights without a wait.
	readBurstDuration = (MaxPendingHeights/MaxMessageCheckpoints + 1) * readInterval
	// The time between two reads of one height doubles up to maxRepeatInterval. On a slow link, the peer repeats
	// its request while the answer is on its way.
	maxRepeatInterval = time.Second
)

// readLimiter paces the ledger reads for one peer.
type readLimiter struct {
	// height is that of the last read, or 0. It was first read at firstReadAt.
	height                  uint64
	firstReadAt, lastReadAt time.Duration
	// scheduledAt is when the next read would be due if all had been readInterval apart.
	scheduledAt time.Duration
}

// admitRead reports whether the peer gets a read from height now, and counts it.
func (l *readLimiter) admitRead(now time.Duration, height uint64) bool {
	minInterval := readInterval
	if l.height == 0 || height >= l.height+MaxMessageCheckpoints {
		minInterval = 0
	} else if height == l.height {
		minInterval = min(max(l.lastReadAt-l.firstReadAt, readInterval), maxRepeatInterval)
	}
	if now < l.lastReadAt+minInterval || now < l.scheduledAt-readBurstDuration {
		return false
	}
	if height != l.height {
		l.height, l.firstReadAt = height, now
	}
	l.lastReadAt, l.scheduledAt = now, max(l.scheduledAt, now)+readInterval
	return true
}
