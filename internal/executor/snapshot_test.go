package executor

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// adoptRecords changes the state as the log's records would.
func adoptRecords(tb testing.TB, e *Executor, records []record.Record) {
	require.NoError(tb, e.scheduler.AdoptEntries([]*record.LedgerEntry{{Records: records}}))
}

func newEnrollment(index int, keySeed byte) *record.Enrollment {
	principal := record.Principal{Owner: record.Owner(index % record.OwnerCount), Role: record.RoleDevice, Name: fmt.Sprint("camera-", index)}
	return &record.Enrollment{Principal: principal, Key: sha256.Sum256([]byte{keySeed})}
}

func newExecutorWithDevices(tb testing.TB, deviceCount int) *Executor {
	e, records := New(testconsortium.New().Manifest), make([]record.Record, deviceCount)
	for index := range records {
		records[index] = newEnrollment(index, 0)
	}
	adoptRecords(tb, e, records)
	return e
}

// A seat that restarts during the preparation has encoded other parts than its peers.
func TestPreparationDoesNotAffectTheSnapshot(t *testing.T) {
	const deviceCount = 2000
	prepared, unprepared := newExecutorWithDevices(t, deviceCount), newExecutorWithDevices(t, deviceCount)
	for clockMs := range 10_000 {
		prepared.prepareSnapshot(uint64(clockMs))
		if clockMs%7 == 0 {
			changes := []record.Record{newEnrollment(clockMs%deviceCount, 1), newEnrollment(deviceCount+clockMs, 0)}
			adoptRecords(t, prepared, changes)
			adoptRecords(t, unprepared, changes)
		}
	}
	parts := prepared.scheduler.ListSnapshotParts()
	require.NotNil(t, parts[3].Bytes, "the first principals were not prepared")
	expectedPieces, expectedDigest := unprepared.encodeSnapshot([]byte("position"))
	pieces, digest := prepared.encodeSnapshot([]byte("position"))
	require.Equal(t, expectedDigest, digest)
	require.Equal(t, expectedPieces, pieces)
}

func FuzzSnapshotHash(f *testing.F) {
	e := newExecutorWithDevices(f, 10)
	id := e.manifest.ID()
	pieces, digest := e.encodeSnapshot([]byte("position"))
	body, outline := slices.Concat(pieces...), slices.Clone(pieces[0])
	for _, piece := range pieces[1:] {
		partDigest := sha256.Sum256(piece)
		outline = append(outline, partDigest[:]...)
	}
	require.Equal(f, id.HashBody(record.TagSnapshot, outline), digest)
	for _, seed := range [][]byte{body, outline, body[:len(body)-1], slices.Concat(body, []byte{0}), slices.Concat(body, make([]byte, 4)), {0, 0, 0, 0, 3, 4}, nil} {
		f.Add(seed, uint8(0))
		f.Add(seed, uint8(200))
	}
	f.Fuzz(func(t *testing.T, data []byte, chunkBytes uint8) {
		hash := NewSnapshotHash(id)
		for chunk := range slices.Chunk(data, 1+int(chunkBytes)) {
			hash.Add(chunk)
		}
		actual := hash.Finish()
		require.Equal(t, slices.Equal(data, body), actual == digest)
		if _, header, _, _ := parseBody(data); header.version != partsBodyVersion {
			require.Equal(t, id.HashBody(record.TagSnapshot, data), actual, "the digest of an earlier version covers the plain body")
		}
	})
}

// BenchmarkSnapshotStall reports how long a snapshot's commit takes, while 12,000 random devices a second change.
func BenchmarkSnapshotStall(b *testing.B) {
	const deviceCount, commitIntervalMs, changesPerCommit = 300_000, 5, 60
	e, commit := newExecutorWithDevices(b, deviceCount), new(consensus.Commit)
	var stall, preparation time.Duration
	var deviceIndex int
	for b.Loop() {
		for commit.Position = nil; commit.Position == nil; {
			changes := make([]record.Record, changesPerCommit)
			for index := range changes {
				deviceIndex = (deviceIndex + 185_411) % deviceCount
				changes[index] = newEnrollment(deviceIndex, 1)
			}
			adoptRecords(b, e, changes)
			total := &preparation
			if commit.ClockMs += commitIntervalMs; commit.ClockMs%uint64(e.manifest.SnapshotIntervalMs) == 0 {
				commit.Position, total = []byte("position"), &stall
			}
			start := time.Now()
			e.AddSnapshot(commit, &Step{Entry: new(record.LedgerEntry)})
			*total += time.Since(start)
		}
	}
	b.ReportMetric(stall.Seconds()*1000/float64(b.N), "stall-ms")
	b.ReportMetric(preparation.Seconds()*1000/float64(b.N), "preparation-ms")
}
