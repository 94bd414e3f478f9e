package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// minTurnTimeout bounds one peer's turn, so that a slow liar cannot hold up the backfill. The timeout doubles
	// after a cycle in which turns expired and none made progress, since a chunk takes longer on a slow link.
	minTurnTimeout = 5 * time.Second
	maxTurnTimeout = chunkBytes / pieceBytes * progressTimeout
	// The pause after a turn without progress doubles from minBackfillPause to maxBackfillPause.
	minBackfillPause = 20 * time.Millisecond
	maxBackfillPause = 5 * time.Second
	gapPollInterval  = 500 * time.Millisecond
	// maxPeerFragments is the number of fragments that one peer may supply between two renewals. A
	// fragment is a chunk that starts inside a gap, or is short and ends inside one. An honest peer sends
	// one at each edge of its own absent heights. Each can cost a segment file and a further gap, whereas
	// any other chunk has chunkBytes or closes a gap (journal/backfill.md).
	maxPeerFragments = 8
	// The nth renewal since a gap opened needs n² times minRenewalDelay without progress. So an honest peer can
	// supply any number of fragments, and a liar about 800 in a day.
	minRenewalDelay = 250 * time.Millisecond
)

var errFragmentLimit = fmt.Errorf("the peer has already supplied %d fragments", maxPeerFragments)

// backfillPacing holds the timers of the backfill since the newest gap opened.
type backfillPacing struct {
	pause, turnTimeout time.Duration
	// failedTurnCount counts the turns since progressTime, and hasExpiredTurn is true if one of this cycle timed out.
	failedTurnCount int
	hasExpiredTurn  bool
	progressTime    time.Time
	renewalCount    int
}

func (p *backfillPacing) markProgress() {
	p.pause, p.failedTurnCount, p.hasExpiredTurn, p.progressTime = minBackfillPause, 0, false, time.Now()
}

func (p *backfillPacing) addFailedTurn(hasExpired bool) {
	p.hasExpiredTurn = p.hasExpiredTurn || hasExpired
	if p.failedTurnCount++; p.failedTurnCount%(record.OwnerCount-1) != 0 {
		return
	}
	if p.pause = min(2*p.pause, maxBackfillPause); p.hasExpiredTurn {
		p.turnTimeout, p.hasExpiredTurn = min(2*p.turnTimeout, maxTurnTimeout), false
	}
}

// takeRenewal reports whether the peers' fragment counts start again now.
func (p *backfillPacing) takeRenewal() bool {
	if time.Since(p.progressTime) < time.Duration((p.renewalCount+1)*(p.renewalCount+1))*minRenewalDelay {
		return false
	}
	p.renewalCount++
	p.markProgress()
	return true
}

// RunBackfill fills the gaps of seatLedger until ctx ends. Peers take turns. Its only error is epochs.ErrForgedHistory.
func (c *Client) RunBackfill(ctx context.Context, seatLedger *ledger.Ledger) error {
	var knownGaps ledger.RangeSet
	var pacing backfillPacing
	for turn, peers := 0, c.shufflePeers(); ctx.Err() == nil; turn++ {
		gaps := ledger.RangeSet(seatLedger.ListGaps())
		if len(gaps.Subtract(knownGaps...)) > 0 {
			clear(c.fragmentCounts[:])
			pacing = backfillPacing{turnTimeout: minTurnTimeout}
			pacing.markProgress()
		}
		if knownGaps = gaps; len(gaps) == 0 {
			precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(gapPollInterval))
			continue
		}
		turnContext, cancel := context.WithTimeout(ctx, pacing.turnTimeout)
		err := c.backfillGaps(turnContext, peers[turn%len(peers)], seatLedger, gaps)
		hasExpired := turnContext.Err() != nil
		cancel()
		if err != nil {
			return err
		}
		if ledger.RangeSet(seatLedger.ListGaps()).CountHeights() < gaps.CountHeights() {
			pacing.markProgress()
		} else if slices.Contains(c.fragmentCounts[:], maxPeerFragments) && pacing.takeRenewal() {
			clear(c.fragmentCounts[:])
		} else {
			precisetimer.SleepUnlessCanceled(ctx, pacing.pause)
			pacing.addFailedTurn(hasExpired)
		}
	}
	return nil
}

// backfillGaps gives peer one turn. The newest gap comes first, since open jobs need its entries.
func (c *Client) backfillGaps(ctx context.Context, peer record.Owner, seatLedger *ledger.Ledger, gaps []ledger.Range) error {
	for _, gap := range slices.Backward(gaps) {
		if err := c.backfillGap(ctx, peer, seatLedger, gap); errors.Is(err, epochs.ErrForgedHistory) {
			return err
		} else if err != nil && !errors.Is(err, errFragmentLimit) && !errors.Is(err, errUnconfirmed) {
			c.Logger.Debug("backfill turn ended", "peer", c.Manifest.Owners[peer].Name, "error", err)
			break
		}
	}
	return nil
}

// backfillGap stores peer's answer to one request for gap.
func (c *Client) backfillGap(ctx context.Context, peer record.Owner, seatLedger *ledger.Ledger, gap ledger.Range) error {
	limitBytes := c.entryChunkLimit.getBytes()
	err := c.sendRequest(ctx, peer, kindEntriesRequest, codec.Append(nil, (*heightRange)(&gap)), limitBytes, ignoreProgress, func(chunk []byte) error {
		entries, err := decodeEntries(chunk)
		if err != nil || len(entries) == 0 {
			return err
		}
		heights := ledger.Range{First: entries[0].Checkpoint.Height, Last: entries[len(entries)-1].Checkpoint.Height}
		if !gap.Contains(heights.First) || !gap.Contains(heights.Last) {
			return fmt.Errorf("chunk has heights %s, expected heights within %s", heights, gap)
		}
		isFragment := heights.First > gap.First || heights.Last < gap.Last && len(chunk) < chunkBytes
		if isFragment && c.fragmentCounts[peer] == maxPeerFragments {
			return errFragmentLimit
		}
		if err := c.confirmEntries(ctx, peer, seatLedger, entries); err != nil {
			return err
		}
		if isFragment {
			c.fragmentCounts[peer]++
		}
		gap.First = heights.Last + 1
		return seatLedger.Backfill(entries)
	})
	if errors.Is(err, transport.ErrFrameTooLarge) {
		c.entryChunkLimit.markExceeded(peer, limitBytes)
	}
	return err
}

func decodeEntries(chunk []byte) (entries []*record.LedgerEntry, err error) {
	err = codec.Decode(chunk, codec.Func(func(c *codec.Codec) {
		for c.HasInput() {
			entries = append(entries, new(record.LedgerEntry))
			entries[len(entries)-1].Code(c)
		}
	}))
	return entries, err
}
