package cli

import (
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

func TestSubdirectoryHidesNoSegmentsFromAnAudit(t *testing.T) {
	consortium, directory, manifestPath := testconsortium.New(), t.TempDir(), filepath.Join(t.TempDir(), "consortium.toml")
	require.NoError(t, config.WriteManifest(manifestPath, consortium.Manifest))
	writeArchive := func(path string, jobCount int) {
		source, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
		require.NoError(t, err)
		defer source.Close()
		for entry := range ledgertest.GenerateEntries(consortium, ledgertest.Options{JobCount: jobCount, DeviceCount: 2, MaxCostMs: 100}) {
			require.NoError(t, source.Append(entry))
		}
		require.NoError(t, source.Seal())
		_, err = source.Archive(t.Context(), vfs.Default, path)
		require.NoError(t, err)
	}
	requireAuditedJobs := func(expectedCount int, path string) {
		command, output := newAuditCommand(), new(strings.Builder)
		command.SetOut(output)
		command.SetErr(io.Discard)
		command.SetArgs([]string{"verify", "--json", "--manifest", manifestPath, path})
		require.NoError(t, command.ExecuteContext(t.Context()))
		var report audit.Report
		require.NoError(t, json.Unmarshal([]byte(output.String()), &report))
		require.EqualValues(t, expectedCount, report.JobCount)
	}
	writeArchive(seat.GetLedgerDirectory(directory), 1)
	requireAuditedJobs(1, directory)
	writeArchive(directory, 4)
	requireAuditedJobs(4, directory)
	requireAuditedJobs(1, seat.GetLedgerDirectory(directory))
}
