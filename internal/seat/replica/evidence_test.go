package replica

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

type evidenceFixture struct {
	*EvidenceProposer
	t          *testing.T
	consortium *testconsortium.Consortium
}

func newEvidenceFixture(t *testing.T) *evidenceFixture {
	consortium := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	pool := mempool.New(consortium.Manifest, 0, consortium.SigningKeys[0], func() {})
	proposer := NewEvidenceProposer(consortium.Manifest, NewState(consortium.Manifest), pool, stored, slog.New(slog.DiscardHandler))
	return &evidenceFixture{proposer, t, consortium}
}

// takeAccused runs the proposer for duration, and returns the owners that the next payload accuses.
func (f *evidenceFixture) takeAccused(duration time.Duration) (accused []record.Owner) {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	f.Run(ctx)
	encoded := f.mempool.TakePayload(consensus.MaxPayloadBytes, false)
	if encoded == nil {
		return nil
	}
	entries, err := payload.Parse(f.consortium.Manifest, 0, encoded).GetPayload()
	require.NoError(f.t, err)
	for _, evidence := range entries.Evidence {
		accused = append(accused, evidence.Accused)
	}
	return accused
}

// reportForgery reports a forged vote of accused. It stores the votes and the outcome, and returns the
// entry with the assignment, which is in a gap of the ledger.
func (f *evidenceFixture) reportForgery(accused record.Owner) *record.LedgerEntry {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "cold-chain", KernelVersion: 1}
	digest := f.consortium.Manifest.ID().Hash(&request)
	assigned := f.consortium.NewEntry(nil, &record.Assignment{Request: request})
	voteHeight := assigned.Checkpoint.Height + 1
	outcome := &record.Outcome{JobID: request.JobID, RequestDigest: digest, Status: record.StatusCertified, Output: []byte("correct"), Committee: f.consortium.Manifest.GetCommittee()}
	records := []record.Record{f.consortium.NewCountedVote(record.Vote{RequestDigest: digest, Worker: record.WorkerID{Owner: accused}, Output: []byte("forged")})}
	for owner := range record.Owner(record.VoteQuorum) {
		worker := record.WorkerID{Owner: owner}
		records = append(records, f.consortium.NewCountedVote(record.Vote{RequestDigest: digest, Worker: worker, Output: outcome.Output}))
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: worker, Height: voteHeight})
	}
	require.NoError(f.t, f.ledger.Append(f.consortium.NewEntry(assigned, append(records, outcome)...)))
	f.ReportContradictions([]scheduler.Contradiction{{Accused: accused, JobID: request.JobID, RequestDigest: digest, VoteHeight: voteHeight}})
	return assigned
}

func (f *evidenceFixture) newConflictingVotes(accused record.Owner) *record.Evidence {
	evidence := &record.Evidence{Kind: record.EvidenceConflictingVotes, Accused: accused}
	for _, output := range []string{"first", "second"} {
		batch := f.consortium.NewVoteBatch(accused, record.Vote{Worker: record.WorkerID{Owner: accused}, Output: []byte(output)})
		evidence.Votes = append(evidence.Votes, batch.ProveVote(f.consortium.Manifest.ID(), 0))
	}
	return evidence
}

func TestForgeryIsProposedOnceItsLookupSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEvidenceFixture(t)
		assigned := f.reportForgery(5)
		require.Empty(t, f.takeAccused(time.Minute))
		require.NoError(t, f.ledger.Backfill([]*record.LedgerEntry{assigned}))
		require.Equal(t, []record.Owner{5}, f.takeAccused(time.Minute))
		require.Empty(t, f.takeAccused(time.Minute))
	})
}

func TestLookupsOfAForgeryAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEvidenceFixture(t)
		assigned := f.reportForgery(5)
		require.Empty(t, f.takeAccused(time.Hour))
		require.NoError(t, f.ledger.Backfill([]*record.LedgerEntry{assigned}))
		require.Empty(t, f.takeAccused(time.Minute))
	})
}

func TestFindingsAgainstOneOwnerDoNotDisplaceAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEvidenceFixture(t)
		repeated := f.newConflictingVotes(2)
		for range 1000 {
			f.ReportEvidence(repeated)
		}
		f.ReportEvidence(f.newConflictingVotes(5))
		require.ElementsMatch(t, []record.Owner{2, 5}, f.takeAccused(time.Minute))
	})
}
