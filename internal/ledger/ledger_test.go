package ledger

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestAppendedRecordsAreVisibleOnReturn(t *testing.T) {
	fs := vfs.NewMem()
	l := openLedger(t, fs)
	for _, entry := range getTestLog() {
		require.NoError(t, l.Append(entry))
		for index, item := range entry.Records {
			id, found := getJobID(item)
			if !found {
				continue
			}
			job, err := l.FindJob(id)
			require.NoError(t, err)
			if item.Tag() == record.TagOutcome {
				built, err := l.ProveOutcome(entry, index)
				require.NoError(t, err)
				built.Request = job.Ack.Record.Request
				require.NoError(t, verifier.VerifyCertificate(built))
				require.Equal(t, job.Certificate, built)
			}
		}
		require.LessOrEqual(t, l.GetStats().RecentBytes, 2*smallLimits.recentBytes)
	}
	requireTestLog(t, l)
	require.NoError(t, l.Close())
	require.ErrorIs(t, l.Append(getTestLog()[0]), ErrClosed)

	l = openLedger(t, fs)
	stats := l.GetStats()
	require.Zero(t, stats.UnindexedHeights)
	require.Greater(t, stats.SegmentCount, 3)
	appendEntries(t, l, getTestLog())
	require.Zero(t, l.GetStats().AppendedEntries+l.GetStats().BackfilledEntries, "stored heights are ignored")
	requireTestLog(t, l)

	_, err := l.FindJob(record.JobID{Device: ledgertest.GetDeviceID(0), Sequence: 1000})
	require.ErrorIs(t, err, ErrNotFound)
	require.NotErrorIs(t, err, ErrMissing)
	_, err = l.ReadEntry(l.GetLastHeight() + 1)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestQueuedEntriesAreVisibleAndBounded(t *testing.T) {
	l := openLedger(t, vfs.NewMem())
	l.writeMutex.Lock()
	count := 0
	for ; l.GetStats().QueueBytes < smallLimits.queueBytes; count++ {
		require.NoError(t, l.Append(getTestLog()[count]))
	}
	requireJobs(t, l, getTestLog()[:count])
	appended := make(chan error)
	go func() { appended <- l.Append(getTestLog()[count]) }()
	require.Eventually(t, func() bool { return l.GetStats().AppendStalls == 1 }, time.Minute, time.Millisecond)
	require.EqualValues(t, count, l.GetLastHeight())
	l.writeMutex.Unlock()
	require.NoError(t, <-appended)
}

func TestEntriesBecomeDurableWithoutSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		l := openLedger(t, fs)
		appendEntries(t, l, getTestLog()[:3])
		time.Sleep(smallLimits.syncDelay + time.Second)
		requireEntries(t, openLedger(t, fs.CrashClone(vfs.CrashCloneCfg{})), getTestLog()[:3])
	})
}

func TestFindByReferenceReturnsNewestJobsOfOneOwner(t *testing.T) {
	l := openLedger(t, vfs.NewMem())
	// Backfill out of order interleaves the heights of the index's lists.
	appendEntries(t, l, getTestLog()[60:])
	require.NoError(t, l.Backfill(getTestLog()[30:60]))
	require.NoError(t, l.Backfill(getTestLog()[:30]))
	reference := ledgertest.FormatReference(2)
	var expected []record.JobID
	for _, entry := range slices.Backward(getTestLog()) {
		for _, item := range slices.Backward(entry.Records) {
			if assignment, ok := item.(*record.Assignment); ok && assignment.Request.Reference == reference && assignment.Request.JobID.Device.Owner == 1 {
				expected = append(expected, assignment.Request.JobID)
			}
		}
	}
	require.Greater(t, len(expected), 5)
	for limit := 1; limit <= len(expected)+1; limit++ {
		acks, _, err := l.FindByReference(1, reference, limit, nil)
		require.NoError(t, err)
		var actual []record.JobID
		for _, ack := range acks {
			require.NoError(t, verifier.VerifyRecord(ack.Record, &ack.Inclusion))
			actual = append(actual, ack.Record.Request.JobID)
		}
		require.Equal(t, expected[:min(limit, len(expected))], actual)
	}
	oldest, _, err := l.FindByReference(1, reference, 1, func(request *record.Request) bool { return request.JobID == expected[len(expected)-1] })
	require.NoError(t, err)
	require.Len(t, oldest, 1, "skipped requests must not count toward the limit")
	for _, text := range []string{"", reference[:5], reference + "0", strings.Repeat("x", 300)} {
		acks, _, err := l.FindByReference(1, text, 10, nil)
		require.NoError(t, err)
		require.Empty(t, acks)
	}
	evidence, err := l.ListEvidence(10)
	require.NoError(t, err)
	require.Len(t, evidence, 1)
	require.NoError(t, verifier.VerifyRecord(evidence[0].Record, &evidence[0].Inclusion))
}

func TestCertificateUsesTheMatchingOneOfConflictingVotes(t *testing.T) {
	request := getTestLog()[0].Records[0].(*record.Assignment).Request
	outcome := &record.Outcome{JobID: request.JobID, RequestDigest: consortium.Manifest.ID().Hash(&request), Status: record.StatusCertified, Output: []byte("right")}
	var records []record.Record
	for owner := range record.Owner(record.VoteQuorum) {
		vote := record.Vote{RequestDigest: outcome.RequestDigest, Worker: record.WorkerID{Owner: owner}, Output: outcome.Output}
		wrong := vote
		wrong.Output = []byte("wrong")
		records = append(records, consortium.NewVoteBatch(owner, wrong, vote))
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: vote.Worker, Height: 1})
	}
	entry := consortium.NewEntry(nil, append(records, outcome)...)
	l := openLedger(t, vfs.NewMem())
	require.NoError(t, l.Append(entry))
	built, err := l.ProveOutcome(entry, record.VoteQuorum)
	require.NoError(t, err)
	built.Request = request
	require.NoError(t, verifier.VerifyCertificate(built))
}

func TestCountedVoteIsProvenByItsOwnerAndRequest(t *testing.T) {
	var records []record.Record
	for index := range byte(6) {
		records = append(records, consortium.NewCountedVote(record.Vote{RequestDigest: record.Digest{index / 3}, Worker: record.WorkerID{Owner: record.Owner(index % 3)}}))
	}
	l := openLedger(t, vfs.NewMem())
	require.NoError(t, l.Append(consortium.NewEntry(nil, records...)))
	proven, err := l.ProveCountedVote(1, 2, record.Digest{1})
	require.NoError(t, err)
	require.Equal(t, records[5], proven.Record)
	require.NoError(t, verifier.VerifyRecord(proven.Record, &proven.Inclusion))
	_, err = l.ProveCountedVote(1, 5, record.Digest{1})
	require.ErrorIs(t, err, ErrNotFound)
}

func TestGapSurvivesRestartAndIsBackfilled(t *testing.T) {
	fs, entries := vfs.NewMem(), getTestLog()
	l := openLedger(t, fs)
	appendEntries(t, l, entries[:10])
	appendEntries(t, l, entries[70:80])
	require.NoError(t, l.Close())

	l = openLedger(t, fs)
	require.Equal(t, []Range{{11, 70}}, l.ListGaps())
	_, err := l.ReadEntry(11)
	require.ErrorIs(t, err, ErrMissing)
	_, err = l.FindJob(getFirstJobID(entries[65]))
	require.ErrorIs(t, err, ErrMissing)
	job, err := l.FindJob(getFirstJobID(entries[9]))
	require.NoError(t, err)
	require.True(t, job.Incomplete)
	require.Equal(t, []record.SignedCheckpoint{entries[8].SignedCheckpoint, entries[9].SignedCheckpoint}, l.ReadCheckpoints(9, 5))
	require.Len(t, l.ReadCheckpoints(71, 5), 5)

	forged := &record.LedgerEntry{SignedCheckpoint: entries[11].SignedCheckpoint, Records: entries[12].Records}
	require.ErrorIs(t, l.Backfill([]*record.LedgerEntry{entries[10], forged}), ErrInvalidEntry)
	require.ErrorIs(t, l.Backfill([]*record.LedgerEntry{entries[11], entries[10]}), ErrInvalidEntry)
	require.Equal(t, []Range{{11, 70}}, l.ListGaps())

	// Both goroutines offer every height, so they race for the gap and for the new heights.
	var backfill sync.WaitGroup
	var backfillErr error
	backfill.Go(func() {
		for batch := range slices.Chunk(entries, 7) {
			if backfillErr = l.Backfill(batch); backfillErr != nil {
				return
			}
		}
	})
	appendEntries(t, l, entries[80:])
	appendEntries(t, l, entries[:80])
	backfill.Wait()
	require.NoError(t, backfillErr)
	requireTestLog(t, l)
	require.NoError(t, l.Close())
	l = openLedger(t, fs)
	require.Zero(t, l.GetStats().SalvagedSegments, "no height was stored twice")
	requireTestLog(t, l)
}

func TestOpenRefusesLockedForeignAndNewerLedgers(t *testing.T) {
	fs := writeTestLog(t)
	l := openLedger(t, fs)
	_, err := Open(fs, ledgerPath, consortium.Manifest, Options{})
	require.ErrorContains(t, err, "another process")
	require.NoError(t, l.Close())

	other := testconsortium.New(func(definition *manifest.Definition) { definition.Name = "other" })
	_, err = Open(fs, ledgerPath, other.Manifest, Options{})
	require.ErrorContains(t, err, "belongs to consortium")

	writeFile(t, fs, ledgerPath+"/newer.segment", encodeChecksummed(&segmentHeader{version: formatVersion + 1}))
	_, err = Open(fs, ledgerPath, consortium.Manifest, Options{})
	require.ErrorContains(t, err, "format version is 2")
}
