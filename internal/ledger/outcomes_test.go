package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/record"
)

// listOutcomePositions returns the positions of owner's outcomes in the test log, from from on.
func listOutcomePositions(owner record.Owner, from Position) (positions []Position) {
	for _, entry := range getTestLog() {
		for index, item := range entry.Records {
			position := Position{entry.Checkpoint.Height, uint32(index)}
			if outcome, ok := item.(*record.Outcome); ok && outcome.JobID.Device.Owner == owner && !position.isBefore(from) {
				positions = append(positions, position)
			}
		}
	}
	return positions
}

// scanToEnd verifies each certificate, and interrupts the scan at random.
func scanToEnd(t *testing.T, l *Ledger, owner record.Owner, from Position, random *rand.Rand) (positions []Position, err error) {
	scan := NewOutcomeReader(l).StartScan(ScanOptions{From: from, Owner: owner, WithVotes: true, Match: func(*record.Request) bool { return true }})
	for err == nil && !scan.IsAtEnd() {
		err = scan.Advance(t.Context(), func(proof *record.Certificate) bool {
			require.NoError(t, verifier.VerifyCertificate(proof))
			positions = append(positions, Position{proof.Outcome.Checkpoint.Checkpoint.Height, proof.Outcome.Index})
			return random.IntN(4) > 0
		})
		require.Len(t, listOutcomePositions(owner, scan.GetPosition()), len(listOutcomePositions(owner, from))-len(positions))
	}
	if err == nil {
		require.Empty(t, scan.openJobs)
	}
	return positions, err
}

func TestScanFromAnyPositionFindsEachLaterOutcome(t *testing.T) {
	appended := openLedger(t, vfs.NewMem())
	appendEntries(t, appended, getTestLog())
	random := rand.New(rand.NewPCG(1, 2))
	for _, l := range []*Ledger{appended, openLedger(t, writeTestLog(t))} {
		for range 60 {
			owner, from := record.Owner(random.IntN(4)), Position{1 + random.Uint64N(l.GetLastHeight()+1), random.Uint32N(16)}
			positions, err := scanToEnd(t, l, owner, from, random)
			require.NoError(t, err)
			require.Equal(t, listOutcomePositions(owner, from), positions, "from %v", from)
		}
	}
}

// The altered copy of an entry must not be decoded with the outline that the index has of the original.
func TestScanUsesOutlinesOnlyForTheIndexedBytes(t *testing.T) {
	fs, random := writeTestLog(t), rand.New(rand.NewPCG(7, 8))
	l := openLedger(t, fs)
	index := slices.IndexFunc(getTestLog(), func(entry *record.LedgerEntry) bool { return len(entry.Records) > record.SubtreeRecords })
	height, encoded := uint64(index+1), codec.Append(nil, getTestLog()[index])
	value := l.index.findOutlines(Range{height, height})[0]
	require.NotNil(t, openOutline(value, encoded))
	for offset := range encoded {
		altered := slices.Clone(encoded)
		altered[offset]++
		require.Nil(t, openOutline(value, altered))
	}

	// An earlier release has stored no outlines.
	require.NoError(t, l.index.writeStore(func(current *store) error { return current.deleteOutlines(RangeSet{AllHeights}) }))
	require.Nil(t, l.index.findOutlines(Range{height, height})[0])
	positions, err := scanToEnd(t, l, 1, Position{Height: 1}, random)
	require.NoError(t, err)
	require.Equal(t, listOutcomePositions(1, Position{Height: 1}), positions)
}

func TestScanStopsWhereAGapHidesAnEntryOrAnAssignment(t *testing.T) {
	const missingHeight = 50
	l, random := openLedger(t, vfs.NewMem()), rand.New(rand.NewPCG(3, 4))
	appendEntries(t, l, getTestLog()[:missingHeight-1])
	appendEntries(t, l, getTestLog()[missingHeight:])
	for _, height := range []uint64{1, missingHeight, missingHeight + 1} {
		_, err := scanToEnd(t, l, 0, Position{Height: height}, random)
		require.ErrorIs(t, err, ErrMissing)
	}
}

// Otherwise two liars and a seat that has restored their archive would confirm an omission.
func TestScanWithoutVotesPassesNoAlteredEntry(t *testing.T) {
	for height := 20; height < 36; height++ {
		altered, fs := alterTestLog("record", height), vfs.NewMem()
		if entry := altered[height-1]; height >= 24 {
			entry.Checkpoint.RecordCount, entry.Checkpoint.RecordsRoot = uint32(len(entry.Records)), entry.ComputeRoot(consortium.Manifest.ID())
		}
		l := openLedger(t, fs)
		appendEntries(t, l, altered[:60])
		require.NoError(t, l.Close())
		scan := NewOutcomeReader(openLedger(t, fs)).StartScan(ScanOptions{From: Position{Height: 1}, Match: func(*record.Request) bool { return true }})
		var err error
		for err == nil && !scan.IsAtEnd() {
			err = scan.Advance(t.Context(), func(*record.Certificate) bool { return true })
		}
		require.ErrorIs(t, err, ErrMissing)
		require.LessOrEqual(t, scan.GetPosition().Height, uint64(height))
	}
}

func TestResumePositionIsTheFirstFromWhichAScanSucceeds(t *testing.T) {
	fs, random := writeTestLog(t), rand.New(rand.NewPCG(5, 6))
	l := openLedger(t, fs)
	reader := NewOutcomeReader(l)
	_, err := l.Archive(t.Context(), fs, archivePath)
	require.NoError(t, err)
	for _, throughHeight := range []uint64{40, 80} {
		_, err = l.Prune(t.Context(), fs, archivePath, throughHeight)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(l.index.findOutlines(l.ListPruned()[0]), func(value []byte) bool { return value != nil }))
		for owner := range record.Owner(4) {
			resume, err := reader.FindResumePosition(t.Context(), owner, Position{Height: 1})
			require.NoError(t, err)
			positions, err := scanToEnd(t, l, owner, resume, random)
			require.NoError(t, err)
			require.NotEmpty(t, positions)
			require.Equal(t, listOutcomePositions(owner, resume), positions)
			_, err = scanToEnd(t, l, owner, Position{resume.Height, resume.Index - 1}, random)
			require.ErrorIs(t, err, ErrPruned)
		}
	}
}

// BenchmarkScanOutcomes reads one owner's outcomes from disk, which are a seventh of the jobs. A restarted seat also verifies each entry.
func BenchmarkScanOutcomes(b *testing.B) {
	const jobCount = 150_000
	path := b.TempDir()
	l := openOnDisk(b, path)
	for entry := range ledgertest.GenerateEntries(consortium, ledgertest.Options{JobCount: jobCount, JobsPerEntry: 100, HasUnsignedWorkerVotes: true}) {
		require.NoError(b, l.Append(entry))
	}
	for _, state := range []string{"running", "restarted"} {
		for _, withVotes := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/votes=%t", state, withVotes), func(b *testing.B) {
				startCPU := getCPUTime(b)
				for b.Loop() {
					scan := NewOutcomeReader(l).StartScan(ScanOptions{From: Position{Height: 1}, WithVotes: withVotes, Match: func(*record.Request) bool { return true }})
					for !scan.IsAtEnd() {
						require.NoError(b, scan.Advance(b.Context(), func(*record.Certificate) bool { return true }))
					}
				}
				b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(b.N*jobCount), "cpu-ns/job")
			})
		}
		require.NoError(b, l.Close())
		l = openOnDisk(b, path)
	}
	require.NoError(b, l.Close())
}
