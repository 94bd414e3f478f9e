package intake

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// Each device owner's window is minWindow plus what the busiest owner has had ordered in about targetDelay.
// So it grows while a request becomes final within targetDelay, and otherwise settles at a rate of
// minWindow / (delay - targetDelay) for each owner. See journal/overload.md.
const (
	minWindow   = 256
	targetDelay = 250 * time.Millisecond
	// minGrant may exceed the room, because a smaller batch of signatures costs more for each.
	minGrant = 32
)

// ownerCounts holds a number of requests for each device owner.
type ownerCounts [record.OwnerCount]int

// orderedCounts holds each device owner's ordered requests, and those of them that its own seat proposed.
type orderedCounts struct{ total, atOwnSeat [record.OwnerCount]float64 }

func (c *orderedCounts) addRequest(owner, entrySeat record.Owner) {
	if c.total[owner]++; entrySeat == owner {
		c.atOwnSeat[owner]++
	}
}

// reservation is a batch that waits for room in the window.
type reservation struct {
	count   int
	granted chan int
}

// loggedBatch counts the admitted requests that were logged at one height.
type loggedBatch struct {
	height uint64
	counts ownerCounts
}

// Window bounds the requests between their admission and their final checkpoint, so that the queues of
// an overloaded log stay short. Its size follows from the log, so all seats have about the same one, and
// what another owner's seat proposes can only enlarge it. Its mutex is taken after that of the Intake.
type Window struct {
	seat record.Owner

	mutex sync.Mutex
	// The rest is guarded by mutex.
	// ordered is a moving average of the requests that are ordered in targetDelay.
	ordered   orderedCounts
	decayedAt time.Time
	delay     time.Duration
	// reserved requests are being checked, unordered ones are admitted, and logged ones are not yet final.
	reserved, unordered, logged ownerCounts
	loggedBatches               []loggedBatch
	finalHeight                 uint64
	// isBypassed is set during an outage, in which Intake.Submit refuses at once and gives the reason.
	isBypassed bool
	// expiredCount counts the requests that got no room.
	expiredCount uint64
	// queues holds each device owner's reservations, oldest first.
	queues [record.OwnerCount][]*reservation
}

// computeSizeLocked returns how many requests of owner's devices may be in flight through this seat. The
// other seats' parts shrink as the owner's own seat serves it, since they then mostly get duplicates.
func (w *Window) computeSizeLocked(owner record.Owner) int {
	size := minWindow + int(slices.Max(w.ordered.total[:]))
	if owner == w.seat {
		return size
	}
	part := (size - 2*int(w.ordered.atOwnSeat[owner])) / record.Quorum
	if w.delay < targetDelay/2 {
		return max(part, minWindow) // The owner's seat may have just failed.
	}
	return max(part, minGrant)
}

// computeRoomLocked returns how many more requests of owner fit.
func (w *Window) computeRoomLocked(owner record.Owner) int {
	return w.computeSizeLocked(owner) - w.unordered[owner] - w.logged[owner] - w.reserved[owner]
}

// takeRoomLocked reserves up to count of room, and returns how much.
func (w *Window) takeRoomLocked(owner record.Owner, count, room int) int {
	count = min(count, max(room, minGrant))
	w.reserved[owner] += count
	return count
}

// grantLocked gives the free room to the oldest reservations.
func (w *Window) grantLocked() {
	for owner := range record.Owner(record.OwnerCount) {
		for queue := &w.queues[owner]; len(*queue) > 0 && w.computeRoomLocked(owner) > 0; (*queue)[0], *queue = nil, (*queue)[1:] {
			(*queue)[0].granted <- w.takeRoomLocked(owner, (*queue)[0].count, w.computeRoomLocked(owner))
		}
	}
}

// Reserve waits until there is room for requests of owner's devices, and returns for how many, up to count.
// It returns 0 at deadline or the end of ctx. Otherwise call Intake.Submit and then Release.
func (w *Window) Reserve(ctx context.Context, owner record.Owner, count int, deadline time.Time) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Anybody can make reservations with forged requests, so those cannot close the first half of the window.
	room := w.computeSizeLocked(owner)/2 - w.unordered[owner] - w.logged[owner]
	if w.isBypassed {
		room = count
	} else if len(w.queues[owner]) == 0 {
		room = max(room, w.computeRoomLocked(owner))
	}
	if room > 0 {
		return w.takeRoomLocked(owner, count, room)
	}
	waiting := &reservation{count, make(chan int, 1)}
	w.queues[owner] = append(w.queues[owner], waiting)
	w.mutex.Unlock()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case grantedCount := <-waiting.granted:
		w.mutex.Lock()
		return grantedCount
	case <-ctx.Done():
		w.mutex.Lock()
	}
	if len(waiting.granted) > 0 {
		return <-waiting.granted
	}
	// The oldest reservations expire first, so this moves few elements.
	queue := w.queues[owner]
	copy(queue[1:], queue[:slices.Index(queue, waiting)])
	queue[0], w.queues[owner] = nil, queue[1:]
	w.expiredCount += uint64(count)
	return 0
}

// applyChange runs change under the lock, and grants the room that it frees.
func (w *Window) applyChange(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
	for len(w.loggedBatches) > 0 && w.loggedBatches[0].height <= w.finalHeight {
		for owner, count := range w.loggedBatches[0].counts {
			w.logged[owner] -= count
		}
		w.loggedBatches = w.loggedBatches[1:]
	}
	w.grantLocked()
}

func (w *Window) setUnordered(counts ownerCounts) { w.applyChange(func() { w.unordered = counts }) }

// addCommit takes the result of a commit, and this seat's requests that it has logged or left unordered.
// Skipped requests count as ordered, because they load the log as much. delay is that of recent requests.
func (w *Window) addCommit(result *scheduler.Result, logged loggedBatch, unordered ownerCounts, delay time.Duration) {
	var added orderedCounts
	for _, item := range result.Records {
		if assignment, ok := item.(*record.Assignment); ok {
			added.addRequest(assignment.Request.JobID.Device.Owner, assignment.EntrySeat)
		}
	}
	for index := range result.Skips {
		added.addRequest(result.Skips[index].JobID.Device.Owner, result.Skips[index].Author)
	}
	w.applyChange(func() {
		now := time.Now()
		// A whole window can be ordered in one burst, so a shorter average would never let it shrink.
		period := min(max(2*delay, targetDelay), 2*answerTimeout).Seconds()
		decay, weight := math.Exp(-now.Sub(w.decayedAt).Seconds()/period), targetDelay.Seconds()/period
		for owner := range record.OwnerCount {
			w.ordered.total[owner] = w.ordered.total[owner]*decay + added.total[owner]*weight
			w.ordered.atOwnSeat[owner] = w.ordered.atOwnSeat[owner]*decay + added.atOwnSeat[owner]*weight
			w.logged[owner] += logged.counts[owner]
		}
		if logged.counts != (ownerCounts{}) {
			w.loggedBatches = append(w.loggedBatches, logged)
		}
		w.decayedAt, w.delay, w.unordered = now, delay, unordered
	})
}

// Release ends a reservation.
func (w *Window) Release(owner record.Owner, count int) {
	w.applyChange(func() { w.reserved[owner] -= count })
}

// MarkFinal frees the room of the requests that were logged at or below height.
func (w *Window) MarkFinal(height uint64) {
	w.applyChange(func() { w.finalHeight = max(w.finalHeight, height) })
}
