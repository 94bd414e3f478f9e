package jobtrace

import (
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	chunkEventCount = 1024
	// maxListedEventCount bounds the answer for a job whose steps repeat.
	maxListedEventCount = 64
)

// digestPrefix confuses a job with another one in a history of a million events once in 300 million lookups.
type digestPrefix [6]byte

// storedEvent has 16 bytes and no pointer. Every value that is stored is an owner.
type storedEvent struct {
	prefix digestPrefix
	kind   Kind
	value  uint8
	unixNs int64
}

// history holds the newest events. A stored event never changes, so a search needs mutex only to copy the slice headers.
type history struct {
	maxChunkCount int

	mutex   sync.Mutex
	full    [][]storedEvent // oldest first; guarded by mutex
	current []storedEvent   // guarded by mutex
}

func (h *history) addEvent(requestDigest record.Digest, event Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.current) == chunkEventCount {
		if len(h.full) == h.maxChunkCount {
			h.full = slices.Delete(h.full, 0, 1)
		}
		h.full, h.current = append(h.full, h.current), make([]storedEvent, 0, chunkEventCount)
	}
	h.current = append(h.current, storedEvent{digestPrefix(requestDigest[:]), event.Kind, uint8(event.Value), event.Time.UnixNano()})
}

func (h *history) listEvents(requestDigest record.Digest) (events []Event) {
	h.mutex.Lock()
	chunks := append(slices.Clone(h.full), h.current)
	h.mutex.Unlock()
	prefix := digestPrefix(requestDigest[:])
	for _, chunk := range chunks {
		for _, stored := range chunk {
			if stored.prefix == prefix && len(events) < maxListedEventCount {
				events = append(events, Event{Kind: stored.kind, Time: time.Unix(0, stored.unixNs), Value: int(stored.value)})
			}
		}
	}
	return events
}
