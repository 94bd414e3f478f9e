package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/record"
)

// digestFileNameFormat takes the first and the last height of a segment.
const digestFileNameFormat = "DIGESTS.%016d.%016d"

// maxDigestReadAttempts limits the reads of a digest file that fail with an I/O error.
const maxDigestReadAttempts = 3

// digestFile holds the digests of one segment's genuine checkpoints, and outlives that segment. They prove or
// refute a restored entry at those heights even if the entries above it are absent.
type digestFile struct {
	version     uint16
	firstHeight uint64
	digests     []record.Digest
}

func (f *digestFile) Code(c *codec.Codec) {
	if c.Uint16(&f.version); f.version != formatVersion {
		c.Failf("version is %d, expected %d", f.version, formatVersion)
	}
	c.SafeInteger("first height", &f.firstHeight)
	codec.List(c, "digests", &f.digests, maxStoredRanges, func(digest *record.Digest, c *codec.Codec) { c.Fixed(digest[:]) })
}

// listDigestFiles returns the heights of each digest file.
func (d directory) listDigestFiles() (files []Range, _ error) {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		var heights Range
		if _, err := fmt.Sscanf(name, digestFileNameFormat, &heights.First, &heights.Last); err == nil && name == formatDigestFileName(heights) {
			files = append(files, heights)
		}
	}
	return files, err
}

func formatDigestFileName(heights Range) string {
	return fmt.Sprintf(digestFileNameFormat, heights.First, heights.Last)
}

// readSavedDigests returns, by height, the digests of those of files that overlap heights. It skips a corrupt file.
// With an errUnreadable, the result still has the digests of the other files.
func (l *Ledger) readSavedDigests(files []Range, heights Range) (digests map[uint64]record.Digest, readErr error) {
	digests = map[uint64]record.Digest{}
	for _, fileHeights := range files {
		if !(RangeSet{fileHeights}).overlaps(heights) {
			continue
		}
		var file digestFile
		err := errUnreadable
		for attempt := 0; attempt < maxDigestReadAttempts && errors.Is(err, errUnreadable); attempt++ {
			err = l.directory.readChecksummedFile(formatDigestFileName(fileHeights), &file)
		}
		if errors.Is(err, errUnreadable) {
			readErr = err
			continue
		} else if errors.Is(err, errCorrupt) {
			l.logger.Warn("ignoring a corrupt file of checkpoint digests", "error", err)
			continue
		} else if err != nil {
			return nil, err
		}
		for index, digest := range file.digests {
			digests[file.firstHeight+uint64(index)] = digest
		}
	}
	return digests, readErr
}

// writeDigests stores the digests of the consecutive checkpoints that end at lastHeight, if there are any.
func (d directory) writeDigests(lastHeight uint64, digests []record.Digest) error {
	if len(digests) == 0 {
		return nil
	}
	file := digestFile{formatVersion, lastHeight + 1 - uint64(len(digests)), digests}
	// Prune and a chain check may write the same file at once.
	return durable.ReplaceSharedFile(d.fs, d.joinPath(formatDigestFileName(Range{file.firstHeight, lastHeight})), bytes.NewReader(encodeChecksummed(&file)))
}

// savePrunedDigests writes a digest file for each of segments that has heights without one. An error does not stop the ledger.
func (l *Ledger) savePrunedDigests(ctx context.Context, segments []segment) error {
	files, err := l.directory.listDigestFiles()
	if err != nil {
		return err
	}
	saved := RangeSet(nil).Add(files...)
	for _, next := range segments {
		if len(RangeSet{next.heights}.Subtract(saved...)) == 0 {
			continue
		}
		checkpoints, err := l.directory.listCheckpoints(next, next.heights)
		if err = errors.Join(err, ctx.Err(), l.Err()); err != nil {
			return err
		}
		if err := l.directory.writeDigests(next.heights.Last, l.listGenuineDigests(next, checkpoints)); err != nil {
			return err
		}
	}
	return nil
}

// listGenuineDigests returns the digests of the checkpoints of s that lead to its last one, in ascending order. It
// returns none if the last one may be forged, since its digests would refute the genuine archive.
func (l *Ledger) listGenuineDigests(s segment, checkpoints []record.SignedCheckpoint) (digests []record.Digest) {
	if len(checkpoints) == 0 {
		return nil
	}
	last := &checkpoints[len(checkpoints)-1]
	isGenuine := s.provenHeight == s.heights.Last || !epochs.IsForgeable(l.manifest, &last.Checkpoint) && l.verifier.VerifyCheckpoint(last) == nil
	if !isGenuine || last.Checkpoint.Height != s.heights.Last {
		return nil
	}
	expected := l.directory.consortium.Hash(&last.Checkpoint)
	for index := range slices.Backward(checkpoints) {
		checkpoint := &checkpoints[index].Checkpoint
		if l.directory.consortium.Hash(checkpoint) != expected {
			break
		}
		digests, expected = append(digests, expected), checkpoint.PreviousDigest
	}
	slices.Reverse(digests)
	return digests
}
