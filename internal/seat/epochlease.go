package seat

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// leaseDuration exceeds the interval of an idle log's blocks, and covers the linger of an ended epoch.
	leaseDuration = lingerDuration
	// maxPollInterval applies even if all peers are connected, since retired TLS keys can hold those connections.
	maxPollInterval = 10 * time.Second
	// syncSource follows the peers' indices, and stands for the snapshots and entries that the seat downloads.
	syncSource  = record.OwnerCount
	sourceCount = syncSource + 1
)

var errKeysRetired = errors.New("the epoch has ended, and a signing key of it is retired")

// epochLease keeps a seat that has missed its epoch's end from following a holder of retired keys. It delivers the
// peers' messages only while the seat has recent evidence that the epoch is the newest (docs/epochs.md).
//
// A poll of all seats grants the lease. Messages from record.VoteQuorum peers, one of which is honest, extend it.
// They never revive an expired lease, because their keys may have been retired meanwhile.
//
// A poll without a quorum of answers grants it too, since a seat may only accept connections. That lease covers only
// the sources that were active at the poll's start: a later one may mean that a partition has ended.
type epochLease struct {
	transport.Peers
	manifest *manifest.Manifest
	// updateEpochs is seat.updateEpochs.
	updateEpochs func(context.Context) (hasQuorum bool, err error)
	// recordContact is epochs.Client.RecordContact.
	recordContact func(time.Time)
	pollRequests  chan struct{}
	// stopped is closed when run returns.
	stopped chan struct{}

	// mutex guards the fields below.
	mutex      sync.Mutex
	expiryTime time.Time
	isCovered  [sourceCount]bool
	// useTimes holds when each source was last admitted.
	useTimes     [sourceCount]time.Time
	waiterCounts [sourceCount]int
	// pollEnded is closed and replaced after each poll.
	pollEnded chan struct{}
}

func newEpochLease(peers transport.Peers, m *manifest.Manifest, updateEpochs func(context.Context) (hasQuorum bool, err error), recordContact func(time.Time)) *epochLease {
	return &epochLease{
		Peers: peers, manifest: m, updateEpochs: updateEpochs, recordContact: recordContact,
		pollRequests: make(chan struct{}, 1), stopped: make(chan struct{}), pollEnded: make(chan struct{}),
	}
}

func (s *seat) updateEpochs(ctx context.Context) (hasQuorum bool, err error) {
	return s.proofs.UpdateEpochs(ctx)
}

// copyValidity continues the lease of the previous epoch, so that an amendment needs no poll. Call it before run.
func (l *epochLease) copyValidity(previous *epochLease) {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	l.expiryTime, l.isCovered = previous.expiryTime, previous.isCovered
}

// Handle implements transport.Peers.
func (l *epochLease) Handle(kind uint8, handler transport.PeerHandler) {
	l.Peers.Handle(kind, func(peer record.Owner, body []byte) error {
		if l.waitUntilAdmitted(context.Background(), int(peer)) == nil {
			return handler(peer, body)
		}
		return nil // No later message is delivered either, and a disconnected peer would only dial again.
	})
}

// admitLocked reports whether the lease is valid for source, whose use may then extend it.
func (l *epochLease) admitLocked(source int) bool {
	now := time.Now()
	if !now.Before(l.expiryTime) || !l.isCovered[source] {
		return false
	}
	l.useTimes[source] = now
	sorted := [record.OwnerCount]time.Time(l.useTimes[:])
	slices.SortFunc(sorted[:], time.Time.Compare)
	evidenceTime := sorted[record.OwnerCount-record.VoteQuorum]
	l.extendLocked(evidenceTime)
	l.recordContact(evidenceTime)
	return true
}

func (l *epochLease) extendLocked(evidenceTime time.Time) {
	if expiryTime := evidenceTime.Add(leaseDuration); expiryTime.After(l.expiryTime) && !epochs.HasRetiredKey(l.manifest, l.manifest.Epoch) {
		l.expiryTime = expiryTime
	}
}

// waitUntilValid is statesync.Client.UpdateEpochs.
func (l *epochLease) waitUntilValid(ctx context.Context) error {
	return l.waitUntilAdmitted(ctx, syncSource)
}

// waitUntilAdmitted requests polls until the lease is valid for source, or no poll can grant it.
func (l *epochLease) waitUntilAdmitted(ctx context.Context, source int) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiterCounts[source]++
	defer func() { l.waiterCounts[source]-- }()
	for err == nil && !l.admitLocked(source) {
		if epochs.HasRetiredKey(l.manifest, l.manifest.Epoch) {
			return errKeysRetired
		}
		if len(l.pollRequests) == 0 {
			l.pollRequests <- struct{}{}
		}
		pollEnded := l.pollEnded
		l.mutex.Unlock()
		select {
		case <-pollEnded:
		case <-l.stopped:
			err = context.Canceled
		case <-ctx.Done():
			err = ctx.Err()
		}
		l.mutex.Lock()
	}
	return err
}

func (l *epochLease) listActiveSources() (isActive [sourceCount]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for source := range isActive {
		isActive[source] = l.waiterCounts[source] > 0 || time.Since(l.useTimes[source]) < leaseDuration
	}
	return isActive
}

// run polls the seats on request and every maxPollInterval, until ctx ends.
func (l *epochLease) run(ctx context.Context) {
	defer close(l.stopped)
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.pollRequests:
		case <-time.After(maxPollInterval):
		}
		startTime, isCovered := time.Now(), l.listActiveSources()
		hasQuorum, err := l.updateEpochs(ctx)
		for source := range isCovered {
			isCovered[source] = isCovered[source] || hasQuorum
		}
		// A poll outlasts its timeout if the process was paused, and its answers are then outdated.
		isGranted := err == nil && ctx.Err() == nil && time.Since(startTime) < epochs.UpdateTimeout+leaseDuration
		if l.finishPoll(isGranted, isCovered); !isGranted {
			precisetimer.SleepUnlessCanceled(ctx, proofInterval)
		}
	}
}

func (l *epochLease) finishPoll(isGranted bool, isCovered [sourceCount]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isGranted {
		l.expiryTime = time.Time{}
	} else if !epochs.HasRetiredKey(l.manifest, l.manifest.Epoch) {
		l.isCovered = isCovered
		l.extendLocked(time.Now())
	}
	if len(l.pollRequests) > 0 {
		<-l.pollRequests
	}
	close(l.pollEnded)
	l.pollEnded = make(chan struct{})
}
