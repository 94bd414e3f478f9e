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
	// leasePollTimeout bounds how long a poll without a quorum delays the peers' messages.
	leasePollTimeout = 2 * time.Second
	// maxPollInterval applies even if all peers are connected, since retired TLS keys can hold those connections.
	maxPollInterval = 10 * time.Second
)

var errKeysRetired = errors.New("the epoch has ended, and a signing key of it is retired")

// epochLease keeps a seat that has missed its epoch's end from following a holder of retired keys. It delivers the
// peers' messages only while the seat has recent evidence that the epoch is the newest (docs/epochs.md).
//
// A poll of all seats grants the lease. Messages from record.VoteQuorum peers, one of which is honest, extend it.
// They never revive an expired lease, because their keys may have been retired meanwhile.
type epochLease struct {
	transport.Peers
	manifest *manifest.Manifest
	// updateEpochs is seat.updateEpochs.
	updateEpochs func(context.Context) error
	pollRequests chan struct{}
	// stopped is closed when run returns.
	stopped chan struct{}

	mutex        sync.Mutex
	expiryTime   time.Time                    // guarded by mutex
	messageTimes [record.OwnerCount]time.Time // guarded by mutex
	pollEnded    chan struct{}                // closed and replaced after each poll; guarded by mutex
}

func newEpochLease(peers transport.Peers, m *manifest.Manifest, updateEpochs func(context.Context) error) *epochLease {
	return &epochLease{
		Peers: peers, manifest: m, updateEpochs: updateEpochs,
		pollRequests: make(chan struct{}, 1), stopped: make(chan struct{}), pollEnded: make(chan struct{}),
	}
}

// updateEpochs asks all seats for later epochs. Unreachable seats are no error, since a seat may only accept connections.
func (s *seat) updateEpochs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leasePollTimeout)
	defer cancel()
	return s.proofs.UpdateEpochs(ctx)
}

// copyExpiryTime continues the lease of the previous epoch, so that an amendment needs no poll. Call it before run.
func (l *epochLease) copyExpiryTime(previous *epochLease) {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	l.expiryTime = previous.expiryTime
}

// Handle implements transport.Peers.
func (l *epochLease) Handle(kind uint8, handler transport.PeerHandler) {
	l.Peers.Handle(kind, func(peer record.Owner, body []byte) error {
		if l.extendByMessage(peer) || l.waitUntilValid(context.Background()) == nil {
			return handler(peer, body)
		}
		return nil // No later message is delivered either, and a disconnected peer would only dial again.
	})
}

// extendByMessage reports whether the lease is valid.
func (l *epochLease) extendByMessage(peer record.Owner) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if !now.Before(l.expiryTime) {
		return false
	}
	l.messageTimes[peer] = now
	sorted := l.messageTimes
	slices.SortFunc(sorted[:], time.Time.Compare)
	l.extendLocked(sorted[record.OwnerCount-record.VoteQuorum])
	return true
}

func (l *epochLease) extendLocked(evidenceTime time.Time) {
	if expiryTime := evidenceTime.Add(leaseDuration); expiryTime.After(l.expiryTime) && !epochs.HasRetiredKey(l.manifest, l.manifest.Epoch) {
		l.expiryTime = expiryTime
	}
}

// waitUntilValid requests polls while the lease is expired.
func (l *epochLease) waitUntilValid(ctx context.Context) error {
	for {
		pollEnded, err := l.requestPollIfExpired()
		if pollEnded == nil {
			return err
		}
		select {
		case <-pollEnded:
		case <-l.stopped:
			return context.Canceled
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// requestPollIfExpired returns no channel if the lease is valid, or if no poll can grant it.
func (l *epochLease) requestPollIfExpired() (pollEnded <-chan struct{}, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case time.Now().Before(l.expiryTime):
	case epochs.HasRetiredKey(l.manifest, l.manifest.Epoch):
		err = errKeysRetired
	default:
		if pollEnded = l.pollEnded; len(l.pollRequests) == 0 {
			l.pollRequests <- struct{}{}
		}
	}
	return pollEnded, err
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
		startTime := time.Now()
		err := l.updateEpochs(ctx)
		// A poll outlasts its timeout if the process was paused, and its answers are then outdated.
		isGranted := err == nil && ctx.Err() == nil && time.Since(startTime) < leasePollTimeout+leaseDuration
		if l.finishPoll(isGranted); !isGranted {
			precisetimer.SleepUnlessCanceled(ctx, proofInterval)
		}
	}
}

func (l *epochLease) finishPoll(isGranted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isGranted {
		l.extendLocked(time.Now())
	} else {
		l.expiryTime = time.Time{}
	}
	if len(l.pollRequests) > 0 {
		<-l.pollRequests
	}
	close(l.pollEnded)
	l.pollEnded = make(chan struct{})
}
