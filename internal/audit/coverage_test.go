package audit

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// writeArchive returns an archive of the generated log, and the paths of its segments of 50 heights each.
func writeArchive(t *testing.T) (source Source, fs vfs.FS, paths []string) {
	source, live, fs := writeLedger(t, getGeneratedLog())
	source.Directory = "archive"
	require.NoError(t, live.Seal())
	_, err := live.Archive(t.Context(), fs, source.Directory)
	require.NoError(t, err)
	return source, fs, listSegmentPaths(t, fs)
}

func listSegmentPaths(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List("archive")
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, fs.PathJoin("archive", name))
	}
	return paths
}

// zeroBytes zeroes 512 bytes of a file, from endOffset bytes before its end on.
func zeroBytes(t *testing.T, fs vfs.FS, path string, endOffset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	info, err := file.Stat()
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 512), info.Size()-endOffset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestEveryAuditNamesTheHeightsThatItsRangeLacks(t *testing.T) {
	for name, test := range map[string]struct {
		removedIndex   int
		heights, lacks ledger.Range
	}{
		"start":        {0, ledger.Range{}, ledger.Range{First: 1, Last: 50}},
		"middle":       {1, ledger.Range{}, ledger.Range{First: 51, Last: 100}},
		"end":          {1, ledger.Range{Last: 100}, ledger.Range{First: 51, Last: 100}},
		"end in a gap": {1, ledger.Range{Last: 70}, ledger.Range{First: 51, Last: 70}},
	} {
		t.Run(name, func(t *testing.T) {
			source, fs, paths := writeArchive(t)
			require.NoError(t, fs.Remove(paths[test.removedIndex]))
			source.Heights = test.heights
			report := verifySource(t, source)
			require.Equal(t, []ledger.Range{test.lacks}, report.Gaps)
			require.False(t, report.Complete)
			require.ErrorContains(t, ExportEvidence(t.Context(), source, func(uint64, *record.Evidence) error { return nil }), test.lacks.String())
			_, err := listCertificates(t, source, JobFilter{Reference: "absent"})
			require.ErrorContains(t, err, test.lacks.String())

			source.Heights = ledger.Range{First: 101}
			_, err = listCertificates(t, source, JobFilter{})
			require.NoError(t, err)
		})
	}
}

func TestRangeBeyondTheLastEntryIsIncomplete(t *testing.T) {
	source, _, _ := writeLedger(t, getGeneratedLog()[:50])
	source.Heights.Last = 60
	report := verifySource(t, source)
	require.Equal(t, []ledger.Range{{First: 51, Last: 60}}, report.Gaps)
	require.False(t, report.Complete)
}

func TestCorruptCopyInASharedArchiveIsReportedAndHidesNoHeight(t *testing.T) {
	for _, firstHeight := range []string{"0051-", "0076-", "0101-"} {
		source, fs, _ := writeArchive(t)
		_, other, _ := writeLedger(t, getGeneratedLog()[25:])
		_, err := other.Archive(t.Context(), fs, source.Directory)
		require.NoError(t, err)
		_, other, _ = writeLedger(t, getGeneratedLog())
		_, err = other.Archive(t.Context(), fs, source.Directory)
		require.NoError(t, err)
		paths := slices.DeleteFunc(listSegmentPaths(t, fs), func(path string) bool { return !strings.Contains(path, firstHeight) })
		zeroBytes(t, fs, paths[len(paths)-1], 1000)

		report := verifySource(t, source)
		require.Len(t, report.Violations, 1, firstHeight)
		require.Equal(t, CorruptData, report.Violations[0].Kind)
		require.Empty(t, report.Gaps, firstHeight)
	}
}

func TestInvalidTailInAnArchiveIsCorruption(t *testing.T) {
	source, fs, paths := writeArchive(t)
	zeroBytes(t, fs, paths[len(paths)-1], 512)
	report := verifySource(t, source)
	require.Len(t, report.Violations, 1)
	require.Equal(t, CorruptData, report.Violations[0].Kind)
	require.False(t, report.Complete)
}

func TestCorruptEndOfALedgerMakesEveryAuditIncomplete(t *testing.T) {
	source, fs, paths := writeArchive(t)
	source.Directory = "ledger"
	zeroBytes(t, fs, fs.PathJoin(source.Directory, fs.PathBase(paths[len(paths)-1])), 512)
	require.False(t, verifySource(t, source).Complete)
	_, err := listCertificates(t, source, JobFilter{Reference: "absent"})
	require.ErrorContains(t, err, "may be incomplete")
}
