package statuspage

import (
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// minSeatDelay is the least lag that counts. It exceeds the delay of any link between seats.
	minSeatDelay = 200 * time.Millisecond
	// maxObservationInterval is the longest planned time between observations, and between idle rounds.
	maxObservationInterval = 250 * time.Millisecond
	// recentTime is how long the page remembers delays and slow jobs.
	recentTime = 5 * time.Minute
)

// Progress is what this seat knows of all seats' rounds at one moment.
type Progress struct {
	QuorumRound uint64
	// Rounds holds each seat's newest round. This seat's own is 0 while it does not keep up with the commits.
	Rounds [record.OwnerCount]uint64
	// Lateness is how much later than planned this observation is made.
	Lateness time.Duration
}

type interval struct{ start, end time.Time }

// seatTracker times how long a seat takes to reach a round that the quorum had. Rounds last from 2 to 250 ms, so a
// difference of rounds is no measure of lag.
type seatTracker struct {
	// awaitedRound was due at since.
	awaitedRound uint64
	since        time.Time
	// firstTimelyAt is zero until the seat has kept up once. A seat that starts late has no delay.
	firstTimelyAt time.Time
	// delays are those of the last recentTime, oldest first. They do not overlap, which bounds their number.
	delays    []interval
	isDelayed bool
}

// seatDelays remembers when each seat was behind.
type seatDelays struct {
	mutex sync.Mutex
	seats [record.OwnerCount]seatTracker // guarded by mutex, like the rest
	// quorumRound was first seen at advancedAt.
	quorumRound            uint64
	advancedAt, observedAt time.Time
}

// ObserveProgress takes an observation. The seat makes one at least four times a second.
func (p *Page) ObserveProgress(progress Progress) {
	now := time.Now()
	p.delays.mutex.Lock()
	defer p.delays.mutex.Unlock()
	dueRound := p.delays.findDueRound(now, &progress)
	for owner := range record.Owner(record.OwnerCount) {
		tracker := &p.delays.seats[owner]
		if progress.Lateness < minSeatDelay {
			tracker.observeRound(now, progress.Rounds[owner], dueRound)
			continue
		}
		// This process has not run, so the others' blocks are still unread.
		tracker.since = now
		if owner == p.config.Owner {
			tracker.since = now.Add(-progress.Lateness)
			tracker.extendDelay(now)
		}
	}
}

// findDueRound returns the quorum's round. While the log stalls it is the next one, if an honest seat is there, since
// the seats that lack it are the cause.
func (d *seatDelays) findDueRound(now time.Time, progress *Progress) uint64 {
	if d.observedAt = now; progress.QuorumRound != d.quorumRound || progress.Lateness >= minSeatDelay {
		d.quorumRound, d.advancedAt = progress.QuorumRound, now
	}
	rounds := slices.Sorted(slices.Values(progress.Rounds[:]))
	if now.Sub(d.advancedAt) >= maxObservationInterval+minSeatDelay && rounds[record.OwnerCount-record.VoteQuorum] > d.quorumRound {
		return d.quorumRound + 1
	}
	return d.quorumRound
}

func (t *seatTracker) observeRound(now time.Time, round, dueRound uint64) {
	t.delays = slices.DeleteFunc(t.delays, func(delay interval) bool { return now.Sub(delay.end) > recentTime })
	// Rounds restart with each epoch.
	if round < t.awaitedRound && dueRound >= t.awaitedRound {
		if now.Sub(t.since) >= minSeatDelay {
			t.extendDelay(now)
		}
		return
	}
	if t.firstTimelyAt.IsZero() && round >= dueRound && round > 0 {
		t.firstTimelyAt = now
	}
	if t.isDelayed {
		t.extendDelay(now)
	}
	t.awaitedRound, t.since, t.isDelayed = dueRound, now, false
}

// extendDelay records that the seat was behind from since until now.
func (t *seatTracker) extendDelay(now time.Time) {
	if t.firstTimelyAt.IsZero() {
		return
	}
	if last := len(t.delays) - 1; last >= 0 && (t.isDelayed || !t.delays[last].end.Before(t.since)) {
		t.delays[last].end = now
	} else {
		t.delays = append(t.delays, interval{t.since, now})
	}
	t.isDelayed = true
}

// wasDelayed reports whether seat is known to have been behind at some time from start to end.
func (d *seatDelays) wasDelayed(seat record.Owner, start, end time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delays := d.seats[seat].delays
	index, _ := slices.BinarySearchFunc(delays, start, func(delay interval, start time.Time) int { return delay.end.Compare(start) })
	return index < len(delays) && !delays[index].start.After(end)
}

// hasKeptUp reports whether this process, which is seat, is known to have kept up from start until now.
func (d *seatDelays) hasKeptUp(seat record.Owner, start time.Time) bool {
	d.mutex.Lock()
	tracker, observedAt := d.seats[seat], d.observedAt
	d.mutex.Unlock()
	// After a pause, the next observation may not have come yet.
	isObserved := time.Since(observedAt) < maxObservationInterval+minSeatDelay
	return isObserved && !tracker.isDelayed && !tracker.firstTimelyAt.IsZero() && !start.Before(tracker.firstTimelyAt) && !d.wasDelayed(seat, start, time.Now())
}

// delaySummary describes one seat's delays within recentTime.
type delaySummary struct {
	Count     int   `json:"count"`
	LongestMs int64 `json:"longest_ms"`
	// AgeMs is the time since the end of the last.
	AgeMs     int64 `json:"age_ms"`
	IsOngoing bool  `json:"ongoing"`
}

func (d *seatDelays) summarize() (summaries [record.OwnerCount]delaySummary) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for owner := range d.seats {
		summary := &summaries[owner]
		summary.Count, summary.IsOngoing = len(d.seats[owner].delays), d.seats[owner].isDelayed
		for _, delay := range d.seats[owner].delays {
			summary.LongestMs, summary.AgeMs = max(summary.LongestMs, delay.end.Sub(delay.start).Milliseconds()), time.Since(delay.end).Milliseconds()
		}
	}
	return summaries
}
