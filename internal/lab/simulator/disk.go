package simulator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// walWrite is a block or, if that is nil, a new value of the recovering mark.
type walWrite struct {
	block      *consensus.Block
	recovering bool
}

// snapshot is a snapshot body with the final checkpoint that holds its digest.
type snapshot struct {
	checkpoint record.SignedCheckpoint
	body       []byte
	// epoch is the one that continues from the snapshot.
	epoch uint32
}

// disk is a seat's data directory. The zero value is the trusted one of a new consortium.
type disk struct {
	writes      []walWrite
	syncedCount int
	// blocksByRound indexes writes, unsynced ones included.
	blocksByRound map[uint64][]*consensus.Block
	prunedRound   uint64

	// ledger holds final checkpoints by height. It is synced up to the snapshot's height, and to syncedHeight.
	ledger       map[uint64]record.SignedCheckpoint
	ledgerHeight uint64
	syncedHeight uint64
	snapshot     snapshot

	// walEpoch is the epoch of writes, and provenEpoch the newest whose proof the disk holds.
	walEpoch, provenEpoch uint32
	// isUnconfirmed is set while the seat may have signed blocks of an epoch after walEpoch.
	isUnconfirmed bool
}

// newWipedDisk returns an empty directory, as a seat marks it at its start.
func newWipedDisk() *disk {
	return &disk{writes: []walWrite{{recovering: true}}, syncedCount: 1, isUnconfirmed: true}
}

func (d *disk) appendWrite(write walWrite) {
	d.writes = append(d.writes, write)
	if write.block == nil {
		return
	}
	if d.blocksByRound == nil {
		d.blocksByRound = map[uint64][]*consensus.Block{}
	}
	round := write.block.Reference.Round
	d.blocksByRound[round] = append(d.blocksByRound[round], write.block)
}

func (d *disk) appendCheckpoint(signed record.SignedCheckpoint) {
	if d.ledger == nil {
		d.ledger = map[uint64]record.SignedCheckpoint{}
	}
	d.ledger[signed.Checkpoint.Height] = signed
	d.ledgerHeight = max(d.ledgerHeight, signed.Checkpoint.Height)
}

// copyPrefix returns the disk as it would be if only the first writeCount WAL writes, and the ledger up
// to ledgerHeight, had reached it.
func (d *disk) copyPrefix(writeCount int, ledgerHeight uint64) *disk {
	result := &disk{syncedCount: writeCount, prunedRound: d.prunedRound, snapshot: d.snapshot, ledger: maps.Clone(d.ledger), ledgerHeight: ledgerHeight, syncedHeight: d.syncedHeight}
	result.walEpoch, result.provenEpoch, result.isUnconfirmed = d.walEpoch, d.provenEpoch, d.isUnconfirmed
	for _, write := range d.writes[:writeCount] {
		result.appendWrite(write)
	}
	maps.DeleteFunc(result.ledger, func(height uint64, _ record.SignedCheckpoint) bool { return height > ledgerHeight })
	return result
}

func (d *disk) isRecovering() bool {
	for _, write := range slices.Backward(d.writes) {
		if write.block == nil {
			return write.recovering
		}
	}
	return false
}

// getSyncedRound returns the highest round of a synced block of author.
func (d *disk) getSyncedRound(author record.Owner) (round uint64) {
	for _, write := range d.writes[:d.syncedCount] {
		if write.block != nil && write.block.Reference.Author == author {
			round = max(round, write.block.Reference.Round)
		}
	}
	return round
}

// listReplayedBlocks returns what the WAL replays: the unpruned blocks and each author's newest, by round.
func (d *disk) listReplayedBlocks() (blocks []*consensus.Block) {
	var newestRounds [record.OwnerCount]uint64
	for author := range record.Owner(record.OwnerCount) {
		newestRounds[author] = d.getSyncedRound(author)
	}
	for _, write := range d.writes {
		if block := write.block; block != nil && (block.Reference.Round > d.prunedRound || block.Reference.Round == newestRounds[block.Reference.Author]) {
			blocks = append(blocks, block)
		}
	}
	slices.SortStableFunc(blocks, func(first, second *consensus.Block) int {
		return cmp.Compare(first.Reference.Round, second.Reference.Round)
	})
	return blocks
}

// ListBlocks implements consensus.BlockStore.
func (d *disk) ListBlocks(round uint64) (references []record.BlockReference) {
	for _, block := range d.blocksByRound[round] {
		if round > d.prunedRound {
			references = append(references, block.Reference)
		}
	}
	return references
}

// ReadBlock implements consensus.BlockStore.
func (d *disk) ReadBlock(reference record.BlockReference) ([]byte, error) {
	for _, block := range d.blocksByRound[reference.Round] {
		if block.Reference == reference && reference.Round > d.prunedRound {
			return block.Encoding, nil
		}
	}
	return nil, nil
}
