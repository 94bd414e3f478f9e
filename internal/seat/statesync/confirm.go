package statesync

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

var errUnconfirmed = fmt.Errorf("retired keys can forge the entry, and fewer than %d peers have it", record.VoteQuorum)

// confirmEntries returns an error if retired keys may have forged a checkpoint of entries, which sender has supplied.
// A genuine checkpoint's previous digest proves its predecessor, so only the last one needs other evidence.
func (c *Client) confirmEntries(ctx context.Context, sender record.Owner, seatLedger *ledger.Ledger, entries []*record.LedgerEntry) error {
	if !slices.ContainsFunc(entries, func(entry *record.LedgerEntry) bool { return epochs.IsForgeable(c.Manifest, &entry.Checkpoint) }) {
		return nil
	}
	last := &entries[0].Checkpoint
	for _, entry := range entries[1:] {
		if entry.Checkpoint.PreviousDigest != c.Manifest.ID().Hash(last) {
			return fmt.Errorf("previous digest of height %d is not the digest of height %d", entry.Checkpoint.Height, last.Height)
		}
		last = &entry.Checkpoint
	}
	if !epochs.IsForgeable(c.Manifest, last) || c.isProvenLocally(seatLedger, last) || c.isConfirmedByPeers(ctx, sender, last) {
		return nil
	}
	return errUnconfirmed
}

// isProvenLocally reports whether checkpoint is that of an epoch proof, or precedes a stored entry.
func (c *Client) isProvenLocally(seatLedger *ledger.Ledger, checkpoint *record.Checkpoint) bool {
	if next := c.Manifest.FindEpoch(checkpoint.Epoch + 1); next != nil && next.GetProof().Checkpoint.Checkpoint == *checkpoint {
		return true
	}
	successor, err := seatLedger.ReadEntry(checkpoint.Height + 1)
	return err == nil && successor.Checkpoint.PreviousDigest == c.Manifest.ID().Hash(checkpoint)
}

// isConfirmedByPeers reports whether record.VoteQuorum peers, sender included, have checkpoint. One of them is then honest.
func (c *Client) isConfirmedByPeers(ctx context.Context, sender record.Owner, checkpoint *record.Checkpoint) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := codec.Append(nil, &heightRange{First: checkpoint.Height, Last: checkpoint.Height})
	var group sync.WaitGroup
	var holderCount atomic.Int32
	holderCount.Store(1)
	for _, peer := range slices.DeleteFunc(c.shufflePeers(), func(peer record.Owner) bool { return peer == sender }) {
		group.Go(func() {
			isHolder := false
			// A peer that fails counts as one without the entry.
			_ = c.sendRequest(ctx, peer, kindEntriesRequest, request, c.entryChunkLimit.getBytes(), ignoreProgress, func(chunk []byte) error {
				entries, err := decodeEntries(chunk)
				isHolder = err == nil && len(entries) == 1 && entries[0].Checkpoint == *checkpoint
				return err
			})
			if isHolder && holderCount.Add(1) == record.VoteQuorum {
				cancel()
			}
		})
	}
	group.Wait()
	return holderCount.Load() >= record.VoteQuorum
}
