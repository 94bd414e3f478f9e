package deviceapi

import (
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

// A download holds its whole input for as long as its client takes. One reader can take a quarter of maxDownloadBytes.
const (
	maxReaderDownloads = 2
	maxDownloadBytes   = 128 << 20
)

// downloadLimits bounds the memory of the running GetInput calls.
type downloadLimits struct {
	mutex     sync.Mutex
	counts    map[record.Principal]int // guarded by mutex
	heldBytes int                      // guarded by mutex
}

// admitDownload reports whether reader may start a download of inputBytes. If so, releaseDownload must follow.
func (l *downloadLimits) admitDownload(reader record.Principal, inputBytes int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[reader] >= maxReaderDownloads || l.heldBytes+inputBytes > maxDownloadBytes {
		return false
	}
	l.counts[reader]++
	l.heldBytes += inputBytes
	return true
}

func (l *downloadLimits) releaseDownload(reader record.Principal, inputBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heldBytes -= inputBytes
	if l.counts[reader]--; l.counts[reader] == 0 {
		delete(l.counts, reader)
	}
}
