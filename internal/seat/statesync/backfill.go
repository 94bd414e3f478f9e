package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// backfillTurn bounds one peer's turn, so that a slow liar cannot hold up the backfill.
	backfillTurn = 5 * time.Second
	// The pause after a turn without progress doubles from minBackfillPause to maxBackfillPause.
	minBackfillPause = 20 * time.Millisecond
	maxBackfillPause = 5 * time.Second
	gapPollInterval  = 500 * time.Millisecond
	// maxPeerFragments is the number of fragments that one peer may supply until the next gap opens. A
	// fragment is a chunk that starts inside a gap, or is short and ends inside one. An honest peer sends
	// one at each edge of its own absent heights. Each can cost a segment file and a further gap, whereas
	// any other chunk has chunkBytes or closes a gap (journal/backfill.md).
	maxPeerFragments = 8
)

var errFragmentLimit = fmt.Errorf("the peer has already supplied %d fragments", maxPeerFragments)

// RunBackfill fills the gaps of seatLedger until ctx ends. Peers take turns.
func (c *Client) RunBackfill(ctx context.Context, seatLedger *ledger.Ledger) {
	var knownGaps ledger.RangeSet
	pause := minBackfillPause
	for turn, peers := 0, c.shufflePeers(); ctx.Err() == nil; turn++ {
		gaps := ledger.RangeSet(seatLedger.ListGaps())
		if len(gaps.Subtract(knownGaps...)) > 0 {
			clear(c.fragmentCounts[:])
			pause = minBackfillPause
		}
		if knownGaps = gaps; len(gaps) == 0 {
			precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(gapPollInterval))
			continue
		}
		peer := peers[turn%len(peers)]
		if c.backfillGaps(ctx, peer, seatLedger, gaps); ledger.RangeSet(seatLedger.ListGaps()).CountHeights() < gaps.CountHeights() {
			pause = minBackfillPause
			continue
		}
		precisetimer.SleepUnlessCanceled(ctx, pause)
		if turn%len(peers) == 0 {
			pause = min(2*pause, maxBackfillPause)
		}
	}
}

// backfillGaps gives peer one turn. The newest gap comes first, since open jobs need its entries.
func (c *Client) backfillGaps(ctx context.Context, peer record.Owner, seatLedger *ledger.Ledger, gaps []ledger.Range) {
	ctx, cancel := context.WithTimeout(ctx, backfillTurn)
	defer cancel()
	for _, gap := range slices.Backward(gaps) {
		if err := c.backfillGap(ctx, peer, seatLedger, gap); err != nil && !errors.Is(err, errFragmentLimit) {
			c.Logger.Debug("backfill turn ended", "peer", c.Manifest.Owners[peer].Name, "error", err)
			return
		}
	}
}

// backfillGap stores peer's answer to one request for gap.
func (c *Client) backfillGap(ctx context.Context, peer record.Owner, seatLedger *ledger.Ledger, gap ledger.Range) error {
	limitBytes := c.entryChunkLimit.getBytes()
	err := c.sendRequest(ctx, peer, kindEntriesRequest, codec.Append(nil, (*heightRange)(&gap)), limitBytes, func(chunk []byte) error {
		entries, err := decodeEntries(chunk)
		if err != nil || len(entries) == 0 {
			return err
		}
		heights := ledger.Range{First: entries[0].Checkpoint.Height, Last: entries[len(entries)-1].Checkpoint.Height}
		if !gap.Contains(heights.First) || !gap.Contains(heights.Last) {
			return fmt.Errorf("chunk has heights %s, expected heights within %s", heights, gap)
		}
		if heights.First > gap.First || heights.Last < gap.Last && len(chunk) < chunkBytes {
			if c.fragmentCounts[peer] == maxPeerFragments {
				return errFragmentLimit
			}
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
