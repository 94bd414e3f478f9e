package history

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func newTestLoad(t testing.TB) (*Load, *workload.Trace) {
	const content = "offset_ms,owner,device,kernel,cost_ms,input_bytes\n0,1,5,plate-read,100,1\n1,2,6,plate-read,100,1\n2,1,5,plate-read,100,1\n3,1,5,plate-read,9,1\n"
	trace, err := workload.ParseTrace(strings.NewReader(content), workload.ComputeTimed)
	require.NoError(t, err)
	const ms = time.Millisecond
	return &Load{FormatVersion: FormatVersion, TraceChecksum: trace.Checksum, Mask: FullMask, Jobs: []Job{
		{Row: 0, Sequence: 4, AckTime: 9 * ms, OutcomeTime: 130 * ms, Assignment: 0xaaaa1111, Outcome: 0xbbbb2222, Status: record.StatusCertified, Voters: 0b1000011, OutputCorrect: true},
		{Row: 2, Sequence: 5, RefusalCount: 3, RefusalTime: 2 * ms, AckTime: 900 * ms, OutcomeTime: 901 * ms, Status: record.StatusNoAgreement},
		{Row: 3},
	}}, trace
}

func TestFilesRoundTrip(t *testing.T) {
	for _, compact := range []bool{false, true} {
		load, trace := newTestLoad(t)
		device, directory := record.DeviceID{Owner: 1, Name: "d5"}, t.TempDir()
		digest := &Ledger{FormatVersion: FormatVersion, Seat: 3, Checkpoints: []uint64{1, 0, 3}, Jobs: map[record.DeviceID][]LedgerJob{device: {{0xaaaa1111, 0xbbbb2222}}}}
		digest.Evidence[2] = map[string]int{"forged_vote": 2}
		require.NoError(t, load.Write(directory, testconsortium.New().Manifest, trace, compact))
		require.NoError(t, digest.Write(directory))

		records, err := ReadRecords(trace, directory)
		require.NoError(t, err)
		if compact {
			load.Mask, load.Jobs[0].Assignment, load.Jobs[0].Outcome = CompactMask, 0x1111, 0x2222
		}
		require.Equal(t, []*Load{load}, records.Loads)
		require.Equal(t, digest.Checkpoints, records.Ledgers[0].Checkpoints)
		require.Equal(t, digest.Evidence[2], records.Ledgers[0].Evidence[2])
		require.Equal(t, []LedgerJob{{0x1111, 0x2222}}, records.Ledgers[0].Jobs[device])

		trace.Checksum++
		_, err = ReadRecords(trace, directory)
		require.ErrorContains(t, err, "another trace")
	}
}

func TestTruncatedFileLosesOnlyItsShard(t *testing.T) {
	for _, name := range []string{loadFileName, compactJobsFileName} {
		load, trace := newTestLoad(t)
		directory := t.TempDir()
		for _, shard := range []string{"0", "1"} {
			require.NoError(t, load.Write(filepath.Join(directory, shard), testconsortium.New().Manifest, trace, true))
		}
		require.NoError(t, os.Truncate(filepath.Join(directory, "0", name), 20))
		records, err := ReadRecords(trace, directory)
		require.NoError(t, err)
		require.Len(t, records.Loads, 1)
		require.Len(t, records.Losses, 1)
		require.Contains(t, records.Losses[0], name)
	}
}

func TestFingerprintOfOnlyRecordDependsOnIt(t *testing.T) {
	consortium := testconsortium.New()
	fingerprints := map[Fingerprint]bool{}
	for _, status := range []record.Status{record.StatusNoAgreement, record.StatusDeadlineExceeded} {
		outcome := &record.Outcome{JobID: record.JobID{Device: record.DeviceID{Name: "d"}, Sequence: 1}, Status: status}
		fingerprints[ComputeFingerprint(consortium.Manifest.ID(), outcome, &consortium.NewEntry(nil, outcome).Checkpoint)] = true
	}
	require.Len(t, fingerprints, 2)
}

func FuzzCompactJobs(f *testing.F) {
	load, trace := newTestLoad(f)
	separator := []byte("|")
	f.Add(bytes.Join(encodeJobs(load.Jobs, trace).Columns[:], separator))
	f.Fuzz(func(t *testing.T, content []byte) {
		var encoded compactJobs
		copy(encoded.Columns[:], bytes.Split(content, separator))
		jobs, _ := encoded.decodeJobs(trace)
		for _, job := range jobs {
			require.Less(t, int(job.Row), len(trace.Rows))
		}
	})
}
