package statesync

import (
	"math/bits"
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	initialLimitBytes = 16 << 20
	// maxUnprovenBytes is the most that a seat buffers on the word of peers that may all be liars.
	maxUnprovenBytes = 64 << 20
)

// sizeLimit bounds what a peer can make this seat buffer before it is verified. It doubles, up to
// maxSnapshotBytes, once more than record.MaxFaultyOwners peers have exceeded it. So liars get at most
// twice the size that an honest peer needed. The zero value is initialLimitBytes.
type sizeLimit struct {
	mutex         sync.Mutex
	doublingCount int   // guarded by mutex
	exceededBy    uint8 // one bit for each peer; guarded by mutex
	provenBytes   int   // a limit that an honest peer or a verified file has needed; guarded by mutex
}

func (l *sizeLimit) getBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return initialLimitBytes << l.doublingCount
}

// getBufferBytes returns the size above which the seat may only hash what it reads.
func (l *sizeLimit) getBufferBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.provenBytes, maxUnprovenBytes)
}

func (l *sizeLimit) addProvenSize(sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.provenBytes = max(l.provenBytes, sizeBytes)
}

// doubleIfExceeded doubles the limit on the word of any one peer. It does not raise getBufferBytes.
func (l *sizeLimit) doubleIfExceeded() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.exceededBy != 0 {
		l.doublingCount, l.exceededBy = l.doublingCount+1, 0
	}
}

// markExceeded records that peer sent more than limitBytes, an earlier result of getBytes.
func (l *sizeLimit) markExceeded(peer record.Owner, limitBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if limitBytes != initialLimitBytes<<l.doublingCount || limitBytes >= maxSnapshotBytes {
		return
	}
	if l.exceededBy |= 1 << peer; bits.OnesCount8(l.exceededBy) > record.MaxFaultyOwners {
		l.doublingCount, l.exceededBy, l.provenBytes = l.doublingCount+1, 0, max(l.provenBytes, 2*limitBytes)
	}
}
