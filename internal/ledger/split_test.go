package ledger

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// sealAndArchive appends entries in a segment of their own, and archives the ledger to path.
func sealAndArchive(t *testing.T, l *Ledger, path string, entries ...*record.LedgerEntry) {
	t.Helper()
	appendEntries(t, l, entries)
	require.NoError(t, l.Seal())
	_, err := l.Archive(t.Context(), l.directory.fs, path)
	require.NoError(t, err)
}

func pruneLedger(t *testing.T, l *Ledger, path string) []Range {
	t.Helper()
	_, err := l.Prune(t.Context(), l.directory.fs, path, 0)
	require.NoError(t, err)
	return l.ListPruned()
}

// newLateEntry returns an entry that follows the test log by more than MaxJobAgeMs.
func newLateEntry() *record.LedgerEntry {
	late := consortium.NewEntry(getTestLog()[len(getTestLog())-1])
	late.Checkpoint.ClockMs += MaxJobAgeMs
	late.SignedCheckpoint = consortium.SignCheckpoint(late.Checkpoint)
	return late
}

func TestPruneKeepsTheJobsThatAGapMayHaveAssigned(t *testing.T) {
	l, entries := openLedger(t, vfs.NewMem()), getTestLog()
	late := newLateEntry()
	lateHeight := late.Checkpoint.Height
	sealAndArchive(t, l, "january", entries[30:]...)
	sealAndArchive(t, l, "january", late)
	require.Equal(t, []Range{{lateHeight, lateHeight}}, pruneLedger(t, l, "january"))
	require.NoError(t, l.Backfill(entries[:30]))
	requireTestLog(t, l)
	sealAndArchive(t, l, "february")
	require.Equal(t, []Range{{1, lateHeight}}, pruneLedger(t, l, "february"))
}

func TestPruneKeepsAJobThatSpansPrunedHeights(t *testing.T) {
	disk, entries := vfs.NewMem(), getTestLog()
	l := openLedger(t, disk)
	sealAndArchive(t, l, "january", entries[:40]...)
	appendEntries(t, l, entries[41:])
	writeSegment(t, newDirectory(disk, "peer"), entries[40:])
	require.Equal(t, []Range{{41, 41}}, pruneLedger(t, l, "peer"))
	id := getFirstJobID(entries[39])
	pruneLedger(t, l, "january")
	job, err := l.FindJob(id)
	require.NoError(t, err)
	require.NotNil(t, job.Certificate)
	sealAndArchive(t, l, "february", newLateEntry())
	require.Equal(t, []Range{{1, l.GetLastHeight()}}, pruneLedger(t, l, "february"))
}

// openLedgerBeforeEvidence returns a ledger with a user's kernel that has archived one ended job, and the next
// entry, which has evidence about that job.
func openLedgerBeforeEvidence(t *testing.T) (*Ledger, *record.LedgerEntry) {
	c := testconsortium.New(func(definition *manifest.Definition) {
		definition.Kernels = append(definition.Kernels, manifest.Kernel{
			Name: "custom", Version: 1, MaxCostMs: 1000, MaxInputBytes: 1000, Digest: record.Digest{1}, MemoryMiB: 1, Vectors: []record.Digest{{2}},
		})
	})
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "cold-chain", KernelVersion: 1}
	digest, evidence := c.Manifest.ID().Hash(&request), &record.Evidence{Kind: record.EvidenceConflictingVotes}
	for output := range byte(2) {
		evidence.Votes = append(evidence.Votes, c.NewVoteBatch(0, record.Vote{RequestDigest: digest, Output: []byte{output}}).ProveVote(c.Manifest.ID(), 0))
	}
	job := c.NewEntry(nil, &record.Assignment{Request: request}, &record.Outcome{JobID: request.JobID, RequestDigest: digest, Status: record.StatusDeadlineExceeded})
	l := openIndexedLedger(t, directory{vfs.NewMem(), ledgerPath, c.Manifest.ID()}, c.Manifest)
	sealAndArchive(t, l, "january", job)
	return l, c.NewEntry(job, evidence)
}

func TestPruneKeepsTheJobOfUnarchivedEvidence(t *testing.T) {
	l, evidence := openLedgerBeforeEvidence(t)
	require.NoError(t, l.Append(evidence))
	require.Empty(t, pruneLedger(t, l, "january"))
	sealAndArchive(t, l, "february")
	require.Equal(t, []Range{{1, 2}}, pruneLedger(t, l, "february"))
}

func TestPruneKeepsTheJobOfEvidenceThatIsLoggedLater(t *testing.T) {
	for name, setAccusable := range map[string]func(*AccusableJobs, *record.Outcome){
		"unrecorded forgery": func(jobs *AccusableJobs, outcome *record.Outcome) {
			jobs.RequestDigests = []record.Digest{{1}, outcome.RequestDigest}
		},
		"outstanding vote": func(jobs *AccusableJobs, outcome *record.Outcome) {
			jobs.IDs = []record.JobID{{Sequence: 9}, outcome.JobID}
		},
		"evidence that is not final":  func(jobs *AccusableJobs, _ *record.Outcome) { jobs.Height = 2 },
		"scheduler behind the ledger": func(jobs *AccusableJobs, _ *record.Outcome) { jobs.Height = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, evidence := openLedgerBeforeEvidence(t)
				job, err := l.ReadEntry(1)
				require.NoError(t, err)
				jobs := AccusableJobs{Height: 1}
				setAccusable(&jobs, job.Records[1].(*record.Outcome))
				l.options.GetAccusableJobs = func() AccusableJobs { return jobs }
				require.Empty(t, pruneLedger(t, l, "january"))
				sealAndArchive(t, l, "february", evidence)
				jobs = AccusableJobs{Height: 2, RequestDigests: []record.Digest{{1}}}
				require.Equal(t, []Range{{1, 2}}, pruneLedger(t, l, "february"))
			})
		})
	}
}
