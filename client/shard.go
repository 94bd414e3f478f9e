package client

import (
	"sync"
	"time"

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
	links  [record.OwnerCount]link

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
	// unanswered starts at the oldest job without an ack or a refusal. deadline is when that is due one.
	unanswered []*Handle
	deadline   deadline

	events      []observedEvent
	dispatching bool
}

type observedEvent struct {
	observer func(Event)
	event    Event
}

func newShard(c *Client) *shard {
	s := &shard{client: c, ackedJobs: map[*Handle]struct{}{}}
	s.deadline.target = s
	for seat := range record.Owner(record.OwnerCount) {
		s.links[seat] = link{shard: s, seat: seat}
	}
	return s
}

func (s *shard) lock() {
	s.mutex.Lock()
	s.now = s.client.getTime()
}

// unlock first performs the effects, and fills the windows.
func (s *shard) unlock() {
	for owner := 0; owner < len(s.windows) && !s.closed; owner++ {
		s.performEffects(owner)
		s.windows[owner].serveDevices()
		s.performEffects(owner)
	}
	s.mutex.Unlock()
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

// deadline calls its target under the shard's mutex. The target embeds it.
type deadline struct {
	// at is 0 unless the deadline is scheduled.
	at     time.Duration
	timer  *time.Timer
	target interface{ handleDeadline() }
}

// scheduleDeadline replaces the time of item with delay from now. delay must be positive.
func (s *shard) scheduleDeadline(item *deadline, delay time.Duration) {
	if item.at = s.now + delay; item.timer != nil {
		item.timer.Reset(delay)
	} else {
		item.timer = time.AfterFunc(delay, func() { s.runDeadline(item) })
	}
}

func (d *deadline) cancel() {
	if d.at != 0 {
		d.at = 0
		d.timer.Stop()
	}
}

func (s *shard) runDeadline(item *deadline) {
	s.lock()
	defer s.unlock()
	if lateness := s.now - item.at; item.at != 0 && lateness > maxTimerLateness {
		s.mutex.Unlock()
		time.Sleep(min(lateness, maxPauseGrace))
		s.lock()
	}
	if item.at != 0 && item.at <= s.now && !s.closed {
		item.at = 0
		item.target.handleDeadline()
	}
}
