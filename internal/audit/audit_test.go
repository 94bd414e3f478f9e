package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const generatedJobCount = 600

var (
	consortium      = testconsortium.New()
	getGeneratedLog = sync.OnceValue(func() []*record.LedgerEntry {
		options := ledgertest.Options{JobCount: generatedJobCount, JobsPerEntry: 3, DeviceCount: 20, MaxCostMs: 60}
		return slices.Collect(ledgertest.GenerateEntries(consortium, options))
	})
)

// writeLedger returns a source that fails every write, and the ledger, which is still open.
func writeLedger(t *testing.T, entries []*record.LedgerEntry) (Source, *ledger.Ledger, vfs.FS) {
	t.Helper()
	fs := vfs.NewMem()
	live, err := ledger.Open(fs, "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, live.Close()) })
	for index, entry := range entries {
		require.NoError(t, live.Append(entry))
		if index%50 == 49 {
			require.NoError(t, live.Seal())
		}
	}
	require.NoError(t, live.Sync())
	return Source{FS: errorfs.Wrap(fs, errorfs.ErrInjected.If(errorfs.Writes)), Directory: "ledger", Manifest: consortium.Manifest}, live, fs
}

func isEvidence(item record.Record) bool { return item.Tag() == record.TagEvidence }

func verifySource(t *testing.T, source Source) *Report {
	t.Helper()
	report, err := Verify(t.Context(), source)
	require.NoError(t, err)
	return report
}

func TestVerifyAcceptsALiveLedgerAndItsArchive(t *testing.T) {
	entries := getGeneratedLog()
	source, live, fs := writeLedger(t, entries)
	report := verifySource(t, source)
	require.Empty(t, report.Violations)
	require.True(t, report.Complete)
	require.EqualValues(t, len(entries), report.EntryCount)
	require.EqualValues(t, generatedJobCount, report.JobCount)
	require.EqualValues(t, generatedJobCount, report.CertifiedCount+report.FailedCount)
	require.NotZero(t, report.FailedCount)
	require.Len(t, report.UnsealedSegments, 1)

	require.NoError(t, live.Seal())
	_, err := live.Archive(t.Context(), fs, "archive")
	require.NoError(t, err)
	_, err = live.Prune(t.Context(), fs, "archive", 100)
	require.NoError(t, err)
	report = verifySource(t, source)
	require.Empty(t, report.Violations)
	require.Equal(t, []ledger.Range{{First: 1, Last: 100}}, report.Pruned)
	require.Empty(t, report.Gaps)
	require.False(t, report.Complete)

	// A second seat cuts its segments elsewhere, so the shared archive has overlapping segments.
	_, other, _ := writeLedger(t, entries[25:])
	_, err = other.Archive(t.Context(), fs, "archive")
	require.NoError(t, err)
	source.Directory = "archive"
	report = verifySource(t, source)
	require.Empty(t, report.Violations)
	require.Empty(t, report.Notes)
	require.EqualValues(t, len(entries), report.EntryCount)
}

func TestVerifyReportsRangesAndGaps(t *testing.T) {
	entries := getGeneratedLog()
	source, _, _ := writeLedger(t, slices.Concat(entries[:60], entries[70:]))
	report := verifySource(t, source)
	require.Empty(t, report.Violations)
	require.Equal(t, []ledger.Range{{First: 61, Last: 70}}, report.Gaps)
	require.False(t, report.Complete)

	source.Heights = ledger.Range{First: 90, Last: 150}
	report = verifySource(t, source)
	require.Empty(t, report.Violations)
	require.Empty(t, report.Gaps)
	require.Equal(t, source.Heights, report.Heights)
	require.Contains(t, report.Notes[0], "start at height 90")
	require.NotZero(t, report.PartlyVerifiedCount)
	require.NotZero(t, report.OpenJobCount)

	source.Heights = ledger.Range{First: 5000}
	_, err := Verify(t.Context(), source)
	require.ErrorContains(t, err, "holds no ledger entry")
	source.Heights = ledger.Range{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Verify(ctx, source)
	require.ErrorIs(t, err, context.Canceled)
}

func TestCorruptChunkIsReportedAndSkipped(t *testing.T) {
	source, _, fs := writeLedger(t, getGeneratedLog())
	names, err := fs.List("ledger")
	require.NoError(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, "0051-") })]
	file, err := fs.OpenReadWrite(fs.PathJoin("ledger", name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corruption"), 1000)
	require.NoError(t, errors.Join(err, file.Close()))

	report := verifySource(t, source)
	require.Len(t, report.Violations, 1)
	require.Equal(t, CorruptData, report.Violations[0].Kind)
	require.Equal(t, []ledger.Range{{First: 51, Last: 100}}, report.Gaps)
	_, err = ComputeUsage(t.Context(), source)
	require.ErrorContains(t, err, "corrupt_data")
	var heights []uint64
	err = ExportEvidence(t.Context(), source, func(height uint64, _ *record.Evidence) error {
		heights = append(heights, height)
		return nil
	})
	require.ErrorContains(t, err, "checksum mismatch")
	require.Equal(t, []uint64{194}, heights)
}

func TestExportEvidenceAndReadEntries(t *testing.T) {
	source, _, _ := writeLedger(t, getGeneratedLog())
	expected, actual := map[uint64]record.Digest{}, map[uint64]record.Digest{}
	var count int
	for entry, err := range ReadEntries(t.Context(), source) {
		require.NoError(t, err)
		require.Equal(t, getGeneratedLog()[count].SignedCheckpoint, entry.SignedCheckpoint)
		if index := slices.IndexFunc(entry.Records, isEvidence); index >= 0 {
			expected[entry.Checkpoint.Height] = consortium.Manifest.ID().Hash(entry.Records[index])
		}
		count++
	}
	require.Len(t, getGeneratedLog(), count)
	require.NoError(t, ExportEvidence(t.Context(), source, func(height uint64, evidence *record.Evidence) error {
		actual[height] = consortium.Manifest.ID().Hash(evidence)
		return nil
	}))
	require.Len(t, actual, 2)
	require.Equal(t, expected, actual)
	stop := errors.New("stop")
	require.ErrorIs(t, ExportEvidence(t.Context(), source, func(uint64, *record.Evidence) error { return stop }), stop)
}

func TestComputeUsage(t *testing.T) {
	source, _, _ := writeLedger(t, newScenario().buildEntries())
	usage, err := ComputeUsage(t.Context(), source)
	require.NoError(t, err)
	require.EqualValues(t, 400, usage.ElapsedMs)
	contract := OwnerUsage{ContractedSlots: 64, ContractedCostMs: 64 * 400}
	worker := contract
	worker.CountedRuns, worker.CountedCostMs, worker.Utilization = 1, 256, 0.01
	submitter := worker
	submitter.JobsSubmitted, submitter.JobsCertified, submitter.JobsFailed, submitter.SubmittedCostMs = 2, 1, 1, 512
	for index, expected := range []OwnerUsage{submitter, worker, contract, worker, contract, contract, contract} {
		expected.Name = consortium.Manifest.Owners[index].Name
		require.Equal(t, expected, usage.Owners[index])
	}

	source.Heights.First = 2
	usage, err = ComputeUsage(t.Context(), source)
	require.NoError(t, err)
	require.EqualValues(t, 1, usage.Owners[1].UnpricedRuns)
	require.Zero(t, usage.Owners[1].CountedCostMs)
}
