package engine

import (
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

const (
	// Above highBacklogBytes the seat proposes no new requests. At 12,000 jobs/s that is about
	// half a second of the log.
	highBacklogBytes = 8 << 20
	// Above maxBacklogBytes the seat reads no consensus messages.
	maxBacklogBytes = 64 << 20
	// itemOverheadBytes approximates the memory of a decoded block, an output or a commit.
	itemOverheadBytes = 1 << 10
)

// backlog counts the memory of the work that waits for the disk or the application.
type backlog struct {
	bytes atomic.Int64

	mutex sync.Mutex
	// room is closed and replaced whenever bytes falls to maxBacklogBytes. Guarded by mutex.
	room chan struct{}
}

func (b *backlog) initialize() { b.room = make(chan struct{}) }

func (b *backlog) add(delta int64) {
	if bytes := b.bytes.Add(delta); bytes <= maxBacklogBytes && bytes-delta > maxBacklogBytes {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		close(b.room)
		b.room = make(chan struct{})
	}
}

func (b *backlog) isHigh() bool { return b.bytes.Load() > highBacklogBytes }
func (b *backlog) isFull() bool { return b.bytes.Load() > maxBacklogBytes }

// waitForRoom reports whether the backlog had room before cancelled was closed.
func (b *backlog) waitForRoom(cancelled <-chan struct{}) bool {
	b.mutex.Lock()
	room := b.room
	b.mutex.Unlock()
	if !b.isFull() {
		return true
	}
	select {
	case <-room:
		return true
	case <-cancelled:
		return false
	}
}

func sumBlockBytes(blocks []*consensus.Block) (total int64) {
	for _, block := range blocks {
		total += itemOverheadBytes + int64(len(block.Encoding))
	}
	return total
}

func getCommitBytes(commit *consensus.Commit) int64 {
	return itemOverheadBytes + sumBlockBytes(commit.Blocks)
}

// sumMessageBytes counts a body that consecutive envelopes share only once.
func sumMessageBytes(envelopes []consensus.Envelope) (total int64) {
	var previous *byte
	for _, envelope := range envelopes {
		if len(envelope.Body) > 0 && &envelope.Body[0] != previous {
			previous = &envelope.Body[0]
			total += int64(len(envelope.Body))
		}
	}
	return total
}
