package ledger

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// TestGoldenLedgerOpens reads files that the first release wrote. They must never be regenerated.
// They hold heights 1 to 40 in sealed and unsealed segments, of which the first was pruned.
func TestGoldenLedgerOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger")
	require.NoError(t, os.CopyFS(path, os.DirFS("testdata/version1")))
	l, err := Open(vfs.Default, path, consortium.Manifest, Options{})
	require.NoError(t, err)
	defer l.Close()
	require.Equal(t, []Range{{1, 2}}, l.ListPruned())
	require.Empty(t, l.ListGaps())
	var entries []*record.LedgerEntry
	tags := map[record.Tag]bool{}
	for entry, err := range l.ReadRange(Range{3, AllHeights.Last}) {
		require.NoError(t, err)
		require.NoError(t, verifier.VerifyEntry(entry))
		entries = append(entries, entry)
		for _, item := range entry.Records {
			tags[item.Tag()] = true
		}
	}
	require.Len(t, entries, 38)
	require.Len(t, tags, 6, "every type of record")
	requireJobs(t, l, entries)
	require.Zero(t, l.GetStats().SalvagedSegments)
}

func TestEntryLargerThanABlock(t *testing.T) {
	votes := make([]record.Vote, 3*maxBlockBytes/record.MaxOutputBytes)
	for index := range votes {
		votes[index].Output = make([]byte, record.MaxOutputBytes)
		rand.Read(votes[index].Output)
	}
	entries := []*record.LedgerEntry{consortium.NewEntry(nil, consortium.NewVoteBatch(0, votes...))}
	fs := vfs.NewMem()
	l := openLedger(t, fs)
	appendEntries(t, l, entries)
	require.NoError(t, l.Close())
	requireEntries(t, openLedger(t, fs), entries)
}

func TestRangeSetMatchesABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set RangeSet
		var bitmap [34]bool
		for range 12 {
			first := rapid.Uint64Range(1, 32).Draw(t, "first")
			operand, operation := Range{first, rapid.Uint64Range(first, 32).Draw(t, "last")}, rapid.IntRange(0, 2).Draw(t, "operation")
			require.Equal(t, slices.Contains(bitmap[operand.First:operand.Last+1], true), set.overlaps(operand))
			set = []RangeSet{set.Add(operand), set.Subtract(operand), set.Intersect(operand)}[operation]
			for height, present := range bitmap {
				inOperand := operand.Contains(uint64(height))
				bitmap[height] = []bool{present || inOperand, present && !inOperand, present && inOperand}[operation]
				require.Equal(t, bitmap[height], set.contains(uint64(height)))
			}
			require.NoError(t, codec.Validate(&set))
		}
	})
}

// FuzzSegment requires that any file opens, and that what it yields is at the right height.
func FuzzSegment(f *testing.F) {
	tiny := newTinySegment(f)
	f.Add(tiny.data)
	f.Add(tiny.data[:tiny.chunks[1].getEnd()+9])
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		writeFile(t, fs, tiny.path, data)
		reader, err := OpenReader(fs, ledgerPath, consortium.Manifest)
		require.NoError(t, err)
		for entry, err := range reader.ReadEntries(t.Context(), AllHeights, nil) {
			if _, corrupt := errors.AsType[*CorruptionError](err); !corrupt {
				requireEntry(t, tiny.entries[entry.Checkpoint.Height-1], entry)
			}
		}
		require.LessOrEqual(t, openLedger(t, fs).GetLastHeight(), uint64(len(tiny.entries)))
	})
}

// FuzzChunk reaches the decoder that the checksums hide from FuzzSegment.
func FuzzChunk(f *testing.F) {
	var builder chunkBuilder
	builder.addEntry(getTestLog()[0])
	f.Add(builder.raw, uint32(1))
	f.Fuzz(func(t *testing.T, raw []byte, entryCount uint32) {
		stored, err := (&chunkBuilder{raw: raw}).takeChunk()
		require.NoError(t, err)
		stored.header.firstHeight, stored.header.entryCount = 1, entryCount
		if decoded, err := (storedChunk{stored.header, raw}).decompressBlocks(nil); err == nil {
			require.Len(t, decoded, len(raw))
		}
		if chunk, err := stored.decompress(); err == nil && entryCount > 0 {
			require.Len(t, chunk.entries, int(entryCount))
			if entry, err := decodeEntry(chunk.entries[0], 1); err == nil {
				require.Equal(t, chunk.entries[0], codec.Append(nil, entry))
			}
		}
	})
}

// FuzzMetadata requires that each fixed layout has one encoding.
func FuzzMetadata(f *testing.F) {
	f.Add(codec.Append(nil, &segmentHeader{version: formatVersion}))
	f.Add(codec.Append(nil, &chunkHeader{firstHeight: 1, entryCount: 1}))
	f.Add(codec.Append(nil, &segmentFooter{firstHeight: 1, chunks: newTinySegment(f).chunks}))
	f.Add(codec.Append(nil, &prunedFile{formatVersion, RangeSet{{1, 5}, {7, 7}}}))
	f.Add(codec.Append(nil, &storeState{covered: RangeSet{{1, 5}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []codec.Value{new(segmentHeader), new(chunkHeader), new(segmentFooter), new(prunedFile), new(storeState)} {
			if codec.Decode(data, value) == nil {
				require.Equal(t, data, codec.Append(nil, value))
			}
		}
	})
}

func FuzzPostings(f *testing.F) {
	var table postingTable
	table.addEntry(getTestLog()[0], nil)
	require.NoError(f, table.encodeKeys(1, func(key, value []byte) error {
		f.Add(slices.Clone(key), slices.Clone(value))
		return nil
	}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		postings, _ := decodePostings(nil, key, value)
		slices.Reverse(postings)
		require.True(t, slices.IsSorted(postings))
	})
}
