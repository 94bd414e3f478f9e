package order

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/hostclock"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxWaitingBytes bounds a seat's queue of requests. Beyond it the seat stops reading them.
	maxWaitingBytes = 4 << 20
	// maxPayloadRequests keeps one block's verification, which uses one core, near 10 ms.
	maxPayloadRequests = 512
	positionName       = "position"
)

// application is the engine.Application of a seat. Its only state is the position.
type application struct {
	config   *seatConfig
	schedule *faults.Schedule
	emit     func(seatEvent) error
	// notifyPayload is Engine.NotifyPayload.
	notifyPayload func()
	// positions passes the newest position to the goroutine that stores it.
	positions    chan []byte
	slowedCount  atomic.Uint64
	appliedIndex uint64 // Owned by the goroutine of ApplyCommit.

	mutex   sync.Mutex
	waiting []byte // Whole requests. Guarded by mutex.
}

// queueRequests waits while the queue is full.
func (a *application) queueRequests(ctx context.Context, requests []byte) {
	for ctx.Err() == nil {
		a.mutex.Lock()
		waitingBytes := len(a.waiting)
		if waitingBytes < maxWaitingBytes {
			a.waiting = append(a.waiting, requests...)
		}
		a.mutex.Unlock()
		if waitingBytes == 0 {
			a.notifyPayload()
		}
		if waitingBytes < maxWaitingBytes {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (a *application) TakePayload(maxBytes int, backlogged bool) (payload []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !backlogged {
		takenBytes := min(len(a.waiting)/requestBytes, maxBytes/requestBytes, maxPayloadRequests) * requestBytes
		payload, a.waiting = a.waiting[:takenBytes], a.waiting[takenBytes:]
	}
	if len(a.waiting) > 0 {
		a.notifyPayload()
	}
	return payload
}

func (a *application) PrefetchPayload(block *consensus.Block) {
	if len(block.Payload) == 0 {
		block.Attachment = true
		return
	}
	start := time.Now()
	block.Attachment = verifyRequests(block.Payload)
	if factor := a.schedule.GetSlowFactor(); factor > 1 {
		a.slowedCount.Add(1)
		time.Sleep(min(time.Duration(float64(time.Since(start))*min(factor-1, 1e6)), a.schedule.GetRemainingTime(faults.Slow)))
	}
}

func (a *application) ApplyCommit(commit *consensus.Commit) error {
	event := &commitEvent{Index: commit.Index, LeaderRound: commit.Leader.Round}
	content := binary.BigEndian.AppendUint64(nil, commit.ClockMs)
	for _, block := range commit.Blocks {
		if block.Attachment != true {
			return fmt.Errorf("block of seat %d in round %d holds an invalid request", block.Header.Author, block.Header.Round)
		}
		content = append(content, block.Reference.Digest[:]...)
		event.BlockRounds[block.Header.Author] = block.Header.Round
		for request := range slices.Chunk(block.Payload, requestBytes) {
			event.RequestIndexes = append(event.RequestIndexes, binary.BigEndian.Uint32(request))
		}
	}
	if commit.Position != nil {
		select {
		case a.positions <- commit.Position:
		default: // The next one will do.
		}
	}
	a.appliedIndex = commit.Index
	event.Digest, event.HostTime = sha256.Sum256(content), hostclock.Now()
	return a.emit(seatEvent{Commit: event})
}

func (a *application) ReportEquivocation(first, _ *record.SignedBlockHeader) {
	panic(fmt.Sprintf("order: honest seat %d signed two blocks in round %d", first.Header.Author, first.Header.Round))
}

// FetchSnapshot takes the newest position from the seats' directories, since there is no other state.
func (a *application) FetchSnapshot(context.Context) (newest []byte, err error) {
	var newestIndex uint64
	for owner := range record.Owner(record.OwnerCount) {
		encoding, _ := os.ReadFile(a.config.formatSeatPath(owner, positionName))
		if position, err := consensus.DecodePosition(encoding); err == nil && position.Index > newestIndex {
			newest, newestIndex = encoding, position.Index
		}
	}
	if newestIndex <= a.appliedIndex {
		return nil, errors.New("no seat has stored a newer position")
	}
	a.appliedIndex = newestIndex
	return newest, nil
}
