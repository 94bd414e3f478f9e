package ledger

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/record"
)

// errAltered is an errCorrupt of bytes whose checksums match, as in a segment that another owner has modified.
var errAltered = fmt.Errorf("%w despite valid checksums", errCorrupt)

// chunkCheck examines a chunk whose checksums match.
type chunkCheck func(storedChunk) error

func acceptChunk(storedChunk) error { return nil }

// verifyEntry returns an errAltered unless the signatures of entry prove each of its bytes.
func (l *Ledger) verifyEntry(entry *record.LedgerEntry) error {
	if err := l.verifier.VerifyEntry(entry); err != nil {
		return fmt.Errorf("%w: entry at height %d: %w", errAltered, entry.Checkpoint.Height, err)
	}
	return nil
}

// verifyStoredEntry is verifyEntry, but accepts an entry of an epoch that the seat may have yet to learn.
func (l *Ledger) verifyStoredEntry(entry *record.LedgerEntry) error {
	if entry.Checkpoint.Height > l.knownEpochHeight.Load() && l.manifest.FindEpoch(entry.Checkpoint.Epoch) == nil {
		return nil
	}
	return l.verifyEntry(entry)
}

func (l *Ledger) verifyStoredChunk(chunk storedChunk) error {
	return chunk.visitEntries(l.verifyStoredEntry)
}

// visitEntries passes each entry to visit, up to the first error. A decoding error is an errAltered.
func (c storedChunk) visitEntries(visit func(*record.LedgerEntry) error) error {
	raw, err := c.decompress()
	if err != nil {
		return fmt.Errorf("%w: %w", errAltered, err)
	}
	for height := raw.heights.First; height <= raw.heights.Last; height++ {
		entry, err := decodeEntry(raw.getEncodedEntry(height), height)
		if err != nil {
			return fmt.Errorf("%w: %w", errAltered, err)
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

// visitChunks passes the chunks of s that overlap heights to visit. It continues after an errCorrupt, also of visit.
func (d directory) visitChunks(s segment, heights RangeSet, visit chunkCheck) error {
	file, err := d.openSegment(s.name)
	if errors.Is(err, errCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	locations, err := file.readFooter(s.marker)
	if errors.Is(err, errCorrupt) {
		locations, err = file.scanChunks(s.marker)
	}
	if err != nil {
		return err
	}
	for _, location := range locations {
		if !heights.overlaps(location.heights) {
			continue
		}
		chunk, err := file.readChunk(location, s.marker)
		if err == nil {
			err = visit(chunk)
		}
		if err != nil && !errors.Is(err, errCorrupt) {
			return err
		}
	}
	return nil
}
