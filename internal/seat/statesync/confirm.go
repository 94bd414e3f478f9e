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
// The error is epochs.ErrForgedHistory if entries are genuine, and the stored entry before them is not.
func (c *Client) confirmEntries(ctx context.Context, sender record.Owner, seatLedger *ledger.Ledger, entries []*record.LedgerEntry) error {
	if err := c.waitForEpochs(ctx); err != nil {
		return err
	}
	predecessorErr := c.checkStoredPredecessor(seatLedger, &entries[0].Checkpoint)
	if predecessorErr == nil && !slices.ContainsFunc(entries, func(entry *record.LedgerEntry) bool { return epochs.IsForgeable(c.Manifest, &entry.Checkpoint) }) {
		return nil
	}
	last := &entries[0].Checkpoint
	for _, entry := range entries[1:] {
		if entry.Checkpoint.PreviousDigest != c.Manifest.ID().Hash(last) {
			return fmt.Errorf("previous digest of height %d is not the digest of height %d", entry.Checkpoint.Height, last.Height)
		}
		last = &entry.Checkpoint
	}
	// The ledger verifies the signatures only later, so they cannot yet prove predecessorErr.
	if predecessorErr == nil && !epochs.IsForgeable(c.Manifest, last) || c.isProvenLocally(seatLedger, last) || c.isConfirmedByPeers(ctx, sender, last) {
		return predecessorErr
	}
	return errUnconfirmed
}

// checkStoredPredecessor fails if the height before checkpoint holds another entry, of an epoch with a retired key.
func (c *Client) checkStoredPredecessor(seatLedger *ledger.Ledger, checkpoint *record.Checkpoint) error {
	if stored, err := seatLedger.ReadEntry(checkpoint.Height - 1); err == nil &&
		epochs.HasRetiredKey(c.Manifest, stored.Checkpoint.Epoch) && c.Manifest.ID().Hash(&stored.Checkpoint) != checkpoint.PreviousDigest {
		return fmt.Errorf("%w: the stored entry at height %d is not the predecessor of the proven entry at height %d",
			epochs.ErrForgedHistory, stored.Checkpoint.Height, checkpoint.Height)
	}
	return nil
}

// isProvenLocally reports whether checkpoint is that of an epoch proof, or precedes a stored entry.
func (c *Client) isProvenLocally(seatLedger *ledger.Ledger, checkpoint *record.Checkpoint) bool {
	if epochs.IsLastCheckpoint(c.Manifest, checkpoint) {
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
