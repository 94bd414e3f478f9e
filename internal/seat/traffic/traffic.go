// Package traffic is a seat's picture of the workers' network links, for placement, admission and status.
//
// Each link has bytes in flight and a time per byte, whose product is the delay that a new input meets.
// The seat probes its own workers' links, and its relays time the transfers to other owners' workers.
// journal/bytes-in-flight.md has the reasons.
//
// Invariants:
//   - Every figure of a link comes from this owner's seat and workers, and no other owner's job is charged to it.
//     So a Byzantine owner can distort only the picture of its own links, and the upload rate of its own relays.
//   - A device's slow uplink makes no link look slow.
//   - Nothing here is replicated. A restarted seat starts from defaults.
package traffic

import (
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// minSecondsPerByte, 2 Gbit/s, is the default of every link, and the least for another owner's. So a
	// worker that confirms inputs before it has them attracts no more than a healthy one.
	minSecondsPerByte = 4e-9
	// latencyBytes is added to the bytes in flight of each sample, for the time that does not depend on them.
	latencyBytes = 1 << 20
	// lagHalfLife lets a link of another owner that was slow be tried again after some seconds.
	lagHalfLife = 2 * time.Second
	// averagingPeriod is the time constant of the mean bytes in flight, and of the byte rates.
	averagingPeriod = time.Second
	// relayedPeriod is long enough that owners with equal rates of a few jobs a second look about equal.
	relayedPeriod = 4 * time.Second
)

// link describes one worker's link.
type link struct {
	owner record.Owner
	// bytesInFlight counts this owner's inputs that are on their way to the worker.
	bytesInFlight     int64
	meanBytesInFlight float64
	secondsPerByte    float64
	// isUsable is whether the last view let this owner's jobs use the worker.
	isUsable bool
	// own is nil unless the worker is connected to this seat.
	own *ownLink
}

// Tracker is safe for concurrent use. Its methods take no other lock.
type Tracker struct {
	owner  record.Owner
	logger *slog.Logger

	mutex      sync.Mutex
	links      [record.OwnerCount][]*link // By worker index. Guarded by mutex, like the fields below.
	jobs       map[record.Digest]*job
	admissions [record.OwnerCount]admission // By device owner.
	window     window
	// relayedBytes holds the inputs that the log has assigned to each owner's relays in about the last relayedPeriod.
	relayedBytes [record.OwnerCount]float64
	advancedAt   time.Time
	// nextProbeAt spaces the probes of all links.
	nextProbeAt time.Time
}

// New returns the Tracker of the seat of owner.
func New(owner record.Owner, logger *slog.Logger) *Tracker {
	return &Tracker{owner: owner, logger: logger, jobs: make(map[record.Digest]*job), advancedAt: time.Now()}
}

func (t *Tracker) getLink(id record.WorkerID) *link {
	for len(t.links[id.Owner]) <= int(id.Index) {
		t.links[id.Owner] = append(t.links[id.Owner], &link{owner: id.Owner, secondsPerByte: minSecondsPerByte})
	}
	return t.links[id.Owner][id.Index]
}

// findLink is getLink for an ID that may be invalid, for which it returns nil.
func (t *Tracker) findLink(id record.WorkerID) *link {
	if id.Owner >= record.OwnerCount || int(id.Index) >= len(t.links[id.Owner]) {
		return nil
	}
	return t.links[id.Owner][id.Index]
}

// FillView adds the links to a view that the scheduler has filled.
func (t *Tracker) FillView(view *placement.View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for owner := range record.Owner(record.OwnerCount) {
		ownerView := &view.Owners[owner]
		ownerView.RelayBytesPerSecond = uint64(t.relayedBytes[owner] / relayedPeriod.Seconds())
		for index := range ownerView.Workers {
			worker, l := &ownerView.Workers[index], t.getLink(record.WorkerID{Owner: owner, Index: uint16(index)})
			l.isUsable = worker.Slots > 0 && ownerView.Slots > 0
			worker.BytesInFlight = uint64(max(l.bytesInFlight, int64(l.meanBytesInFlight)))
			worker.LinkBytesPerSecond = uint64(math.Ceil(1 / l.secondsPerByte))
			worker.Unreachable = l.own != nil && l.own.isUnreachable && !l.own.isTrialDue
		}
	}
}

// Advance updates all that depends on time. Call it every few tens of milliseconds while HasJobs.
func (t *Tracker) Advance() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(t.advancedAt)
	t.advancedAt = now
	meanWeight, lagWeight := math.Exp(-elapsed.Seconds()/averagingPeriod.Seconds()), math.Exp2(-elapsed.Seconds()/lagHalfLife.Seconds())
	relayedWeight := math.Exp(-elapsed.Seconds() / relayedPeriod.Seconds())
	for owner, links := range t.links {
		totals := &t.admissions[owner]
		totals.recentBytes *= meanWeight
		totals.admittedCount *= meanWeight
		totals.refusedCount *= meanWeight
		totals.admittedBytes *= relayedWeight
		t.relayedBytes[owner] *= relayedWeight
		for _, l := range links {
			l.meanBytesInFlight = meanWeight*l.meanBytesInFlight + (1-meanWeight)*float64(l.bytesInFlight)
			if l.own != nil {
				t.advanceOwnLink(l, elapsed, meanWeight)
			} else {
				l.secondsPerByte = minSecondsPerByte + lagWeight*(l.secondsPerByte-minSecondsPerByte)
			}
		}
	}
	t.advanceJobs(now, elapsed)
	t.advanceWindow(elapsed)
}

// HasJobs reports whether a job that entered at this seat is open.
func (t *Tracker) HasJobs() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.jobs) > 0
}
