package ledger

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestMain(m *testing.M) {
	// pebble.Open leaks this goroutine when it fails, which the fault tests make it do.
	goleak.VerifyTestMain(m, goleak.IgnoreTopFunction("github.com/cockroachdb/pebble/v2.(*ConcurrencyLimitScheduler).periodicGranter"))
}

const (
	ledgerPath  = "seat/ledger"
	archivePath = "backup/archive"
)

var (
	// consortium is the one that wrote the golden ledger.
	consortium = testconsortium.New(testconsortium.SetFirstRulesVersion, func(definition *manifest.Definition) { definition.LeadersPerRound = 2 })
	verifier   = certificate.NewVerifier(consortium.Manifest)

	// smallLimits make a short log span many chunks, segments, tables and evictions.
	smallLimits = limits{
		chunkBytes: 16 << 10, segmentBytes: 24 << 10, queueBytes: 32 << 10,
		recentBytes: 64 << 10, entryCacheBytes: 256 << 10, chunkCacheBytes: 128 << 10,
		tablePostings: 150, syncDelay: time.Hour, lookupTimeout: time.Minute,
	}

	// getTestLog returns about 130 entries that hold every type of record. Index i has height i+1.
	getTestLog = sync.OnceValue(func() []*record.LedgerEntry {
		options := ledgertest.Options{JobCount: 300, JobsPerEntry: 3, DeviceCount: 4, MaxCostMs: 60, ReferenceCount: 5}
		return slices.Collect(ledgertest.GenerateEntries(consortium, options))
	})
)

func openLedger(t *testing.T, fs vfs.FS) *Ledger {
	t.Helper()
	opened, err := openWithLimits(fs, ledgerPath, consortium.Manifest, Options{}, smallLimits)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (w *segmentWriter) addEntry(entry *record.LedgerEntry) error {
	return w.addEncodedEntry(&entry.Checkpoint, codec.Append(nil, entry))
}

func (b *chunkBuilder) addEntry(entry *record.LedgerEntry) {
	b.addEncodedEntry(entry.Checkpoint.Height, codec.Append(nil, entry))
}

func appendEntries(t *testing.T, l *Ledger, entries []*record.LedgerEntry) {
	t.Helper()
	for _, entry := range entries {
		require.NoError(t, l.Append(entry))
	}
}

// writeTestLog returns a file system with a closed ledger that holds the test log.
func writeTestLog(t *testing.T) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewCrashableMem()
	l := openLedger(t, fs)
	appendEntries(t, l, getTestLog())
	require.NoError(t, l.Close())
	return fs
}

func requireEntry(t *testing.T, expected, actual *record.LedgerEntry) {
	t.Helper()
	require.Equal(t, codec.Append(nil, expected), codec.Append(nil, actual))
}

// requireEntries requires that the ledger holds entries, which have consecutive heights.
func requireEntries(t *testing.T, l *Ledger, entries []*record.LedgerEntry) {
	t.Helper()
	if len(entries) == 0 {
		return
	}
	count := 0
	for entry, err := range l.ReadRange(Range{entries[0].Checkpoint.Height, entries[len(entries)-1].Checkpoint.Height}) {
		require.NoError(t, err)
		requireEntry(t, entries[count], entry)
		count++
	}
	require.Len(t, entries, count)
}

// requireJobs requires that FindJob proves exactly the records of the jobs that entries assign.
func requireJobs(t *testing.T, l *Ledger, entries []*record.LedgerEntry) {
	t.Helper()
	expected := map[record.JobID][]record.Digest{}
	for _, entry := range entries {
		for _, item := range entry.Records {
			if id, found := getJobID(item); found && (item.Tag() == record.TagAssignment || expected[id] != nil) {
				expected[id] = append(expected[id], consortium.Manifest.ID().HashRecord(item))
			}
		}
	}
	for id, digests := range expected {
		job, err := l.FindJob(id)
		require.NoError(t, err)
		var actual []record.Digest
		addProven := func(item record.Record, inclusion *record.Inclusion) {
			require.NoError(t, verifier.VerifyRecord(item, inclusion))
			actual = append(actual, consortium.Manifest.ID().HashRecord(item))
		}
		addProven(job.Ack.Record, &job.Ack.Inclusion)
		for _, extension := range job.Extensions {
			addProven(extension.Record, &extension.Inclusion)
		}
		if job.Certificate != nil {
			require.NoError(t, verifier.VerifyCertificate(job.Certificate))
			addProven(job.Certificate.Outcome.Record, &job.Certificate.Outcome.Inclusion)
		}
		require.Equal(t, digests, actual, "job %v", id)
		require.False(t, job.Incomplete)
	}
}

// requireTestLog requires that the ledger holds the whole test log and finds all its jobs.
func requireTestLog(t *testing.T, l *Ledger) {
	t.Helper()
	requireEntries(t, l, getTestLog())
	require.Empty(t, l.ListGaps())
	requireJobs(t, l, getTestLog())
}

func getFirstJobID(entry *record.LedgerEntry) record.JobID {
	return entry.Records[0].(*record.Assignment).Request.JobID
}

func listFiles(t *testing.T, fs vfs.FS, path, suffix string) (paths []string) {
	t.Helper()
	names, err := fs.List(path)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(path, name))
		}
	}
	return paths
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func writeFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	t.Helper()
	parent := directory{fs: fs, path: fs.PathDir(path)}
	require.NoError(t, parent.ensureExists())
	// A vfs.File may modify the buffer that it writes, and does under the race detector.
	require.NoError(t, parent.replaceFile(fs.PathBase(path), bytes.NewReader(bytes.Clone(data))))
}

// invertByte corrupts the byte at offset in the file at path.
func invertByte(t *testing.T, fs vfs.FS, path string, offset int) {
	t.Helper()
	data := readFile(t, fs, path)
	data[offset] ^= 0xff
	writeFile(t, fs, path, data)
}
