package ledger

import (
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/record"
)

var largeLedgerPath = flag.String("ledger", "", "ledger directory from ledgertest/generate, for BenchmarkLargeLedger")

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func openOnDisk(b *testing.B, path string) *Ledger {
	opened, err := Open(vfs.Default, path, consortium.Manifest, Options{})
	require.NoError(b, err)
	return opened
}

// openGeneratedLedger opens the ledger in path with the manifest that ledgertest/generate wrote beside it.
func openGeneratedLedger(tb testing.TB, path string) *Ledger {
	m, err := config.LoadManifest(filepath.Join(path, "..", "consortium.toml"))
	require.NoError(tb, err)
	opened, err := Open(vfs.Default, path, m, Options{})
	require.NoError(tb, err)
	return opened
}

func TestBenchmarkOpensAGeneratedLedger(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large")
	output, err := exec.CommandContext(t.Context(), "go", "run", "./ledgertest/generate", "-jobs", "30", "-output-directory", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	l := openGeneratedLedger(t, filepath.Join(path, "ledger"))
	defer l.Close()
	_, err = l.ReadEntry(1)
	require.NoError(t, err)
}

// BenchmarkAppend measures Append with all its background work, up to Close.
func BenchmarkAppend(b *testing.B) {
	const jobCount = 400_000
	entries := slices.Collect(ledgertest.GenerateEntries(consortium, ledgertest.Options{JobCount: jobCount}))
	runtime.GC()
	startCPU := getCPUTime(b)
	var path string
	for b.Loop() {
		path = b.TempDir()
		l := openOnDisk(b, path)
		for _, entry := range entries {
			require.NoError(b, l.Append(entry))
		}
		require.NoError(b, l.Close())
	}
	b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(b.N*jobCount), "cpu-ns/job")
	b.ReportMetric(float64(b.N*jobCount)/b.Elapsed().Seconds(), "jobs/s")
	l := openOnDisk(b, path)
	defer l.Close()
	b.ReportMetric(float64(l.GetStats().SegmentBytes)/jobCount, "segment-B/job")
	b.ReportMetric(float64(l.GetStats().IndexBytes)/jobCount, "index-B/job")
}

// BenchmarkProveOutcome builds the certificates of recent entries.
func BenchmarkProveOutcome(b *testing.B) {
	for _, test := range []struct {
		name         string
		jobsPerEntry int
	}{{"peak", 30}, {"large-entries", 1000}} {
		b.Run(test.name, func(b *testing.B) {
			l := openOnDisk(b, b.TempDir())
			defer l.Close()
			var outcomes []recordPosition
			for entry := range ledgertest.GenerateEntries(consortium, ledgertest.Options{JobCount: 20_000, JobsPerEntry: test.jobsPerEntry, MaxCostMs: 50}) {
				require.NoError(b, l.Append(entry))
				for index, item := range entry.Records {
					if item.Tag() == record.TagOutcome {
						outcomes = append(outcomes, recordPosition{entry, index})
					}
				}
			}
			require.NoError(b, l.Sync())
			b.ReportAllocs()
			for count := 0; b.Loop(); count++ {
				outcome := outcomes[count%len(outcomes)]
				if _, err := l.ProveOutcome(outcome.entry, outcome.index); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func reportLatencies(b *testing.B, lookup func() error) {
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		require.NoError(b, lookup())
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100]), "p99-ns")
	b.ReportMetric(float64(latencies[len(latencies)-1]), "max-ns")
}

// BenchmarkLargeLedger measures Open, an index rebuild and lookups of random jobs in the ledger that -ledger names.
func BenchmarkLargeLedger(b *testing.B) {
	if *largeLedgerPath == "" {
		b.Skip("needs -ledger")
	}
	b.Run("open", func(b *testing.B) {
		reportLatencies(b, func() error { return openGeneratedLedger(b, *largeLedgerPath).Close() })
	})
	b.Run("rebuild", func(b *testing.B) {
		startCPU := getCPUTime(b)
		for b.Loop() {
			require.NoError(b, os.RemoveAll(filepath.Join(*largeLedgerPath, indexDirectoryName)))
			l := openGeneratedLedger(b, *largeLedgerPath)
			for l.GetStats().UnindexedHeights > 0 && l.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			require.NoError(b, l.Close())
		}
		b.ReportMetric((getCPUTime(b)-startCPU).Seconds()/float64(b.N), "cpu-s/op")
	})
	l := openGeneratedLedger(b, *largeLedgerPath)
	defer l.Close()
	var requests []record.Request
	for len(requests) < 3000 {
		entry, err := l.ReadEntry(1 + rand.Uint64N(l.GetLastHeight()))
		require.NoError(b, err)
		if assignment, ok := entry.Records[0].(*record.Assignment); ok {
			requests = append(requests, assignment.Request)
		}
	}
	b.Run("job", func(b *testing.B) {
		reportLatencies(b, func() error {
			_, err := l.FindJob(requests[rand.IntN(len(requests))].JobID)
			return err
		})
	})
	b.Run("reference", func(b *testing.B) {
		reportLatencies(b, func() error {
			request := &requests[rand.IntN(len(requests))]
			acks, _, err := l.FindByReference(request.JobID.Device.Owner, request.Reference, 100, nil)
			require.NotEmpty(b, acks)
			return err
		})
	})
	b.Logf("%+v", l.GetStats())
}
