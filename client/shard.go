package client

import (
	"container/heap"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A timer that fires later than this shows that the process itself was not running.
	maxTimerLateness = 10 * time.Millisecond
	// maxPauseGrace bounds the time that the receivers then get to read what arrived meanwhile.
	maxPauseGrace = 100 * time.Millisecond
)

// shard holds the jobs of a share of the devices, and their streams.
type shard struct {
	client *Client
	links  [record.OwnerCount]*link

	// mutex guards the fields below, and the mutable fields of the shard's links, devices and handles.
	mutex sync.Mutex
	// now is the time at which lock was called.
	now time.Duration
	// heardAt is when a seat last sent answers.
	heardAt   time.Duration
	closed    bool
	ackedJobs map[*Handle]struct{}
	stats     Stats
	// relayPools and windows are indexed by device owner. A pool is nil until its first use.
	relayPools [record.OwnerCount]*relayPool
	windows    [record.OwnerCount]sendWindow
	// actions run after unlock.
	actions []func()

	deadlines deadlineHeap
	timer     *time.Timer
	// timerAt is when timer fires, or 0 if it is not running.
	timerAt      time.Duration
	inPauseGrace bool

	events      []observedEvent
	dispatching bool
}

type observedEvent struct {
	observer func(Event)
	event    Event
}

func newShard(c *Client) *shard {
	s := &shard{client: c, ackedJobs: map[*Handle]struct{}{}}
	for seat := range record.Owner(record.OwnerCount) {
		s.links[seat] = &link{shard: s, seat: seat, jobs: map[uint32]*Handle{}, wake: make(chan struct{}, 1)}
		s.windows[seat] = sendWindow{shard: s, deadline: deadline{target: &s.windows[seat]}}
	}
	return s
}

func (s *shard) lock() {
	s.mutex.Lock()
	s.now = s.client.getTime()
}

// unlock performs the effects, fills the windows, arms the timer for the earliest deadline, and then runs the deferred actions.
func (s *shard) unlock() {
	for owner := 0; owner < len(s.windows) && !s.closed; owner++ {
		s.performEffects(owner)
		s.windows[owner].serveDevices()
		s.performEffects(owner)
	}
	if len(s.deadlines) > 0 && !s.closed && !s.inPauseGrace && (s.timerAt == 0 || s.deadlines[0].at < s.timerAt) {
		s.armTimer(s.deadlines[0].at)
	}
	actions := s.actions
	s.actions = nil
	s.mutex.Unlock()
	for _, action := range actions {
		action()
	}
}

// The methods below are called with the mutex held, unless they take it.

func (s *shard) performEffects(owner int) {
	if pool := s.relayPools[owner]; pool != nil {
		pool.performEffects()
	}
}

// startGoroutine runs task on a goroutine that Close waits for, unless the shard is closed.
func (s *shard) startGoroutine(task func()) {
	if !s.closed {
		s.client.goroutines.Go(task)
	}
}

func (s *shard) queueEvent(observer func(Event), event Event) {
	s.events = append(s.events, observedEvent{observer, event})
	if !s.dispatching {
		s.dispatching = true
		s.client.goroutines.Go(s.dispatchEvents)
	}
}

func (s *shard) dispatchEvents() {
	var batch []observedEvent
	for {
		s.mutex.Lock()
		batch, s.events = s.events, batch[:0]
		s.dispatching = len(batch) > 0
		s.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		for index := range batch {
			batch[index].observer(batch[index].event)
		}
		clear(batch)
	}
}

// watch is a job's subscription at one seat.
type watch struct {
	// tag is 0 if there is no subscription.
	tag    uint32
	sentAt time.Duration
}

// subscribeJob submits an unacked job to seat, or asks seat for the outcome of an acked one.
func (s *shard) subscribeJob(h *Handle, seat record.Owner) {
	s.cancelWatch(h, seat)
	target := s.links[seat]
	if target.lastTag++; target.lastTag == 0 {
		target.lastTag++
	}
	h.watches[seat], target.jobs[target.lastTag] = watch{target.lastTag, s.now}, h
	query := outgoingQuery{kind: deviceprotocol.QuerySubmit, tag: target.lastTag, device: h.device, request: h.request, digest: h.digest}
	if h.ack != nil {
		query.kind, query.ackHeight = deviceprotocol.QueryCollect, h.ack.Checkpoint.Checkpoint.Height
		s.stats.Collections++
	} else {
		h.recordStep(jobtrace.RequestSent)
		s.stats.Submissions++
		if target.awaitingSince == 0 {
			target.awaitingSince = s.now
		}
	}
	target.queueQuery(query)
}

// forgetWatch drops a subscription that the seat has ended.
func (s *shard) forgetWatch(h *Handle, seat record.Owner) {
	delete(s.links[seat].jobs, h.watches[seat].tag)
	h.watches[seat] = watch{}
}

func (s *shard) cancelWatch(h *Handle, seat record.Owner) {
	if tag := h.watches[seat].tag; tag != 0 {
		s.forgetWatch(h, seat)
		s.links[seat].queueQuery(outgoingQuery{kind: deviceprotocol.QueryCancel, tag: tag})
	}
}

func (s *shard) cancelWatches(h *Handle) {
	h.finishRelayedJob()
	for seat := range record.Owner(record.OwnerCount) {
		s.cancelWatch(h, seat)
	}
}

// deadline is an entry of a shard's heap. Its owner embeds it.
type deadline struct {
	at time.Duration
	// position is the heap index plus 1, or 0 if the deadline is not scheduled.
	position int
	target   interface{ handleDeadline() }
}

type deadlineHeap []*deadline

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *deadlineHeap) Push(item any) {
	*h = append(*h, item.(*deadline))
	item.(*deadline).position = len(*h)
}

func (h *deadlineHeap) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h, item.position = nil, (*h)[:last], 0
	return item
}

// scheduleDeadline replaces the time of item with delay from now. delay must be positive.
func (s *shard) scheduleDeadline(item *deadline, delay time.Duration) {
	item.at = s.now + delay
	if item.position == 0 {
		heap.Push(&s.deadlines, item)
	} else {
		heap.Fix(&s.deadlines, item.position-1)
	}
}

func (s *shard) cancelDeadline(item *deadline) {
	if item.position != 0 {
		heap.Remove(&s.deadlines, item.position-1)
	}
}

func (s *shard) armTimer(at time.Duration) {
	at = max(at, s.now+1) // See precisetimer.SleepUnlessCanceled.
	s.timerAt = at
	if s.timer == nil {
		s.timer = time.AfterFunc(at-s.now, s.runDeadlines)
	} else {
		s.timer.Reset(at - s.now)
	}
}

func (s *shard) runDeadlines() {
	s.lock()
	defer s.unlock()
	lateness := s.now - s.timerAt
	if s.timerAt != 0 && lateness > maxTimerLateness && !s.inPauseGrace {
		s.inPauseGrace = true
		s.armTimer(s.now + min(lateness, maxPauseGrace))
		return
	}
	s.timerAt, s.inPauseGrace = 0, false
	for len(s.deadlines) > 0 && s.deadlines[0].at <= s.now && !s.closed {
		heap.Pop(&s.deadlines).(*deadline).target.handleDeadline()
	}
}

// failOverFromSeat gives the jobs that depend on a newly avoided seat another one, in every shard.
func (s *shard) failOverFromSeat(seat record.Owner) {
	s.actions = append(s.actions, func() {
		for _, current := range s.client.shards {
			current.lock()
			if !current.closed {
				for _, h := range current.links[seat].jobs {
					h.leaveSeat(seat)
				}
			}
			current.unlock()
		}
	})
}

// strikeSeats counts a proven failure against each of seats.
func (s *shard) strikeSeats(seats seatSet) {
	for seat := record.Owner(0); seats>>seat != 0; seat++ {
		if seats.contains(seat) && s.client.health.addStrike(seat, s.now) {
			s.failOverFromSeat(seat)
		}
	}
}
