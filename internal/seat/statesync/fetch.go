package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// A fetch first reads only the checkpoint at the start of each peer's snapshot, its offer. It then downloads from one
// peer, since parallel downloads would share a slow link. To tell a slow link from a slow peer, it starts a hedge
// from another peer now and then, and keeps that only if it is much faster.

const (
	// The delay before a hedge doubles from minHedgeDelay to maxHedgeDelay.
	minHedgeDelay = 250 * time.Millisecond
	maxHedgeDelay = 4 * time.Second
	// A hedge continues if its rate in hedgeDuration is hedgeSpeedFactor times that of any other download since the last hedge.
	hedgeDuration    = time.Second
	hedgeSpeedFactor = 2
	// minFetchTimeout bounds downloads for which only liars may have made offers. It doubles each time that it
	// expires while the seat stays at one height, beyond maxFetchTimeout only if the snapshot is known to exist.
	minFetchTimeout = 5 * time.Second
	maxFetchTimeout = 160 * time.Second
	// probeHeight is the minHeight of a download that only gets the offer.
	probeHeight = math.MaxUint64
)

// snapshotFetch is one call of FetchSnapshot.
type snapshotFetch struct {
	client      *Client
	aboveHeight uint64
	goroutines  sync.WaitGroup
	results     chan *download

	// offers has the height of each peer whose offer was valid, unless its download has failed since.
	offers map[record.Owner]uint64
	// idlePeers have an offer and no download, in the order in which they became idle.
	idlePeers []record.Owner
	// downloadCounts is indexed by peer, and leaves out probes.
	downloadCounts [record.OwnerCount]int
	probeCount     int
	downloads      []*download
	// hedge is the download whose speed is being compared, or nil.
	hedge      *download
	hedgeDelay time.Duration
	// comparisonTime is when the downloads' byte counts were last zero.
	comparisonTime time.Time
	// deadline is zero until the first download.
	deadline time.Time
}

// FetchSnapshot returns a verified snapshot above aboveHeight. It is at least as new as those of record.VoteQuorum
// seats, so that two liars cannot supply an outdated one. If none of them is above aboveHeight, it waits for one
// more offer: two liars and one seat that lags could otherwise answer first each time. Calls must not overlap.
//
// It makes one attempt. A liar can make a seat that is not behind ask, and that seat applies no commit
// meanwhile, so the snapshot that it would wait for may never exist.
func (c *Client) FetchSnapshot(ctx context.Context, aboveHeight uint64) (*Snapshot, error) {
	if aboveHeight != c.fetchHeight || c.fetchTimeout == 0 {
		c.fetchHeight, c.fetchTimeout = aboveHeight, minFetchTimeout
	}
	f := &snapshotFetch{
		client: c, aboveHeight: aboveHeight, results: make(chan *download, record.OwnerCount),
		offers: map[record.Owner]uint64{}, hedgeDelay: minHedgeDelay,
	}
	defer f.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeContext, cancelProbes := context.WithTimeout(ctx, progressTimeout)
	defer cancelProbes()
	for _, peer := range c.shufflePeers() {
		f.startRequest(probeContext, peer, probeHeight)
		f.probeCount++
	}
	if snapshot := f.run(ctx); snapshot != nil {
		return snapshot, nil
	}
	return nil, fmt.Errorf("no peer sent a valid snapshot above height %d", aboveHeight)
}

func (f *snapshotFetch) run(ctx context.Context) *Snapshot {
	timer := time.NewTimer(f.hedgeDelay)
	defer timer.Stop()
	for ctx.Err() == nil {
		if len(f.downloads) == 0 {
			if f.startDownload(ctx) != nil {
				f.hedge, f.comparisonTime = nil, time.Now()
				timer.Reset(f.hedgeDelay)
			} else if f.probeCount == 0 || len(f.offers) >= record.Quorum-1 { // With this seat, they are a quorum.
				return nil
			}
		}
		select {
		case ended := <-f.results:
			if ended.err == nil {
				return ended.snapshot
			}
			f.handleFailure(ended)
		case <-timer.C:
			timer.Reset(f.advanceHedge(ctx))
		case <-f.waitForDeadline():
			if c := f.client; c.fetchTimeout < maxFetchTimeout || c.isSnapshotKnown {
				c.fetchTimeout *= 2
			}
			return nil
		}
	}
	return nil
}

// waitForDeadline returns nil, which blocks, before the first download and while an honest peer offers a newer snapshot.
func (f *snapshotFetch) waitForDeadline() <-chan time.Time {
	heights := slices.Sorted(maps.Values(f.offers))
	if f.deadline.IsZero() || len(heights) >= record.VoteQuorum && heights[len(heights)-record.VoteQuorum] > f.aboveHeight {
		return nil
	}
	return time.After(time.Until(f.deadline))
}

// startRequest never blocks on results, since each peer has at most one request.
func (f *snapshotFetch) startRequest(ctx context.Context, peer record.Owner, minHeight uint64) *download {
	ctx, cancel := context.WithCancel(ctx)
	started := &download{peer: peer, minHeight: minHeight, cancel: cancel}
	f.goroutines.Go(func() {
		defer cancel()
		if started.snapshot, started.err = f.client.downloadSnapshot(ctx, started); started.err != nil {
			started.err = cmp.Or(ctx.Err(), started.err)
		}
		f.results <- started
	})
	return started
}

// startDownload asks the peer with the fewest downloads so far, and then the newest offer. It returns nil if no idle
// peer's offer is known to be new enough.
func (f *snapshotFetch) startDownload(ctx context.Context) *download {
	heights := slices.Sorted(maps.Values(f.offers))
	if len(heights) == 0 || len(heights) < record.VoteQuorum && f.probeCount > 0 {
		return nil
	}
	minHeight := max(heights[min(len(heights), record.VoteQuorum)-1], f.aboveHeight+1)
	slices.SortStableFunc(f.idlePeers, func(first, second record.Owner) int {
		return cmp.Or(cmp.Compare(f.downloadCounts[first], f.downloadCounts[second]), cmp.Compare(f.offers[second], f.offers[first]))
	})
	index := slices.IndexFunc(f.idlePeers, func(peer record.Owner) bool { return f.offers[peer] >= minHeight })
	if index < 0 {
		return nil
	}
	if f.deadline.IsZero() {
		f.deadline = time.Now().Add(f.client.fetchTimeout)
	}
	started := f.startRequest(ctx, f.idlePeers[index], minHeight)
	f.downloadCounts[started.peer]++
	f.idlePeers, f.downloads = slices.Delete(f.idlePeers, index, index+1), append(f.downloads, started)
	return started
}

// advanceHedge starts a hedge or ends its comparison, and returns the time until the next call.
func (f *snapshotFetch) advanceHedge(ctx context.Context) time.Duration {
	if f.hedge == nil {
		f.hedge = f.startDownload(ctx)
		return hedgeDuration
	}
	hedgeRate := float64(f.hedge.receivedBytes.Swap(0)) / hedgeDuration.Seconds()
	if hedgeRate == 0 && slices.Contains(f.downloads, f.hedge) {
		// It is still connecting, and the others may be too.
		if !slices.ContainsFunc(f.downloads, func(other *download) bool { return other.receivedBytes.Load() > 0 }) {
			f.comparisonTime = time.Now()
		}
		return hedgeDuration
	}
	for _, other := range f.downloads {
		if hedgeRate < hedgeSpeedFactor*float64(other.receivedBytes.Swap(0))/time.Since(f.comparisonTime).Seconds() {
			f.hedge.cancel()
		}
	}
	f.hedge, f.hedgeDelay, f.comparisonTime = nil, min(2*f.hedgeDelay, maxHedgeDelay), time.Now()
	return f.hedgeDelay
}

// handleFailure takes a request that has ended without a snapshot, as every probe does.
func (f *snapshotFetch) handleFailure(ended *download) {
	if ended.minHeight == probeHeight {
		f.probeCount--
	}
	f.downloads = slices.DeleteFunc(f.downloads, func(other *download) bool { return other == ended })
	if errors.Is(ended.err, errOutdatedSnapshot) && ended.minHeight == probeHeight {
		f.offers[ended.peer] = ended.height
	} else if !errors.Is(ended.err, context.Canceled) {
		f.client.Logger.Debug("snapshot download failed", "peer", f.client.Manifest.Owners[ended.peer].Name, "error", ended.err)
		delete(f.offers, ended.peer)
		return
	}
	f.idlePeers = append(f.idlePeers, ended.peer)
}
