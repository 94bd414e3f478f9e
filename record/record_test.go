package record_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

var consortium = testconsortium.New(testconsortium.SetFirstRulesVersion)

func newEntryWithEveryRecordType() *record.LedgerEntry {
	jobID := record.JobID{Device: record.DeviceID{Owner: 1, Name: "camera"}, Sequence: 7}
	endpoint := record.Endpoint{Worker: record.WorkerID{Owner: 1, Index: 3}, Address: "192.0.2.1:7100"}
	batch := consortium.NewVoteBatch(1, record.Vote{Worker: endpoint.Worker, Output: []byte("{}")}, record.Vote{Worker: endpoint.Worker})
	return consortium.NewEntry(nil,
		&record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: "camera"}},
		&record.Assignment{Request: record.Request{JobID: jobID, Kernel: "plate-read"}, Relay: &endpoint, Replicas: []record.Endpoint{endpoint}},
		&record.Extension{JobID: jobID, Reason: record.ReasonOverdue, Replicas: []record.Endpoint{endpoint}},
		batch,
		&record.Outcome{JobID: jobID, Status: record.StatusCertified, Votes: []record.VoteReference{{Worker: endpoint.Worker, Height: 1}}},
		&record.Evidence{
			Kind: record.EvidenceForgedVote, Votes: []record.SignedVote{batch.ProveVote(consortium.Manifest.ID(), 1)},
			Blocks: []record.SignedBlockHeader{{Header: record.BlockHeader{Parents: make([]record.BlockReference, 5)}}},
		},
	)
}

// The root pins the layouts that the published vectors do not show. It must not change within a version.
func TestRecordLayoutsAreStable(t *testing.T) {
	require.Equal(t, "587a9a8a1322454f1c3c1df713c476b5d949c5a6175a24275bc59709b9f80e9a", newEntryWithEveryRecordType().Checkpoint.RecordsRoot.String())
}

func TestEveryRecordOfALargeEntryIsInItsTree(t *testing.T) {
	id, entry := consortium.Manifest.ID(), new(record.LedgerEntry)
	var leafHashes []record.Digest
	for index := range 1000 {
		entry.Records = append(entry.Records, &record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: strconv.Itoa(index)}})
		leafHashes = append(leafHashes, id.HashRecord(entry.Records[index]))
	}
	require.Equal(t, merkle.NewTree(leafHashes).Root(), entry.ComputeRoot(id))
}

func TestHashBodyEqualsHash(t *testing.T) {
	id, value := consortium.Manifest.ID(), &record.Submission{EntrySeat: 3}
	require.Equal(t, id.Hash(value), id.HashBody(value.Tag(), codec.Append(nil, value)))
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "Crane-7_b.2", "0", strings.Repeat("z", record.MaxNameBytes)} {
		require.NoError(t, record.ValidateName(name))
	}
	for _, name := range []string{"", ".", "..", "-a", "a/b", "a b", "a\n", "=1", "@", "[", "`", "æ", strings.Repeat("z", record.MaxNameBytes+1)} {
		require.Error(t, record.ValidateName(name), name)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	encoded := codec.Append(nil, newEntryWithEveryRecordType())
	require.NoError(f, codec.Decode(encoded, new(record.LedgerEntry)))
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if entry := new(record.LedgerEntry); codec.Decode(data, entry) == nil {
			require.Equal(t, data, codec.Append(nil, entry))
			requireSparseAgreement(t, entry)
		}
	})
}

// requireSparseAgreement compares DecodeSparse for each owner with the full entry.
func requireSparseAgreement(t *testing.T, full *record.LedgerEntry) {
	id := record.ConsortiumID{1}
	encoded, outline := full.AppendWithOutline(id, nil, nil)
	require.Equal(t, codec.Append(nil, full), encoded)
	for owner := range record.Owner(record.OwnerCount) {
		sparse := new(record.LedgerEntry)
		require.NoError(t, sparse.DecodeSparse(encoded, outline, owner))
		require.Equal(t, full.ComputeRoot(id), sparse.ComputeRoot(id))
		require.Equal(t, full.EndsEpoch(), sparse.EndsEpoch())
		for index, item := range full.Records {
			isOmitted := item.Tag() == record.TagCountedVote
			switch item := item.(type) {
			case *record.Assignment:
				isOmitted = item.Request.JobID.Device.Owner != owner
			case *record.Outcome:
				isOmitted = item.JobID.Device.Owner != owner
			}
			require.Equal(t, isOmitted, sparse.Records[index] == nil)
			require.Equal(t, codec.Append(nil, item), codec.Append(nil, sparse.GetRecord(index)))
			require.Equal(t, full.ProveRecord(id, index), sparse.ProveRecord(id, index))
			expectedDigest, expectedOwner := full.FindVoteSubject(index)
			digest, voter := sparse.FindVoteSubject(index)
			require.Equal(t, []any{expectedDigest, expectedOwner}, []any{digest, voter})
		}
	}
}

func TestSparseEntryOfAnySizeAgreesWithTheFullOne(t *testing.T) {
	vote := &record.CountedVote{Output: []byte("{}")}
	vote.RequestDigest, vote.Worker = record.Digest{9}, record.WorkerID{Owner: 2, Index: 5}
	other := &record.Assignment{Request: record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: 3, Name: "gate"}}, Kernel: "k", Nonce: record.Nonce{1}}}
	records := slices.Repeat(append(newEntryWithEveryRecordType().Records, other, vote), 5)
	for count := range records {
		requireSparseAgreement(t, &record.LedgerEntry{Records: records[:count]})
	}
}

func TestSparseDecodingRejectsTruncatedInput(t *testing.T) {
	encoded, outline := newEntryWithEveryRecordType().AppendWithOutline(record.ConsortiumID{1}, nil, nil)
	for length := range encoded {
		require.Error(t, new(record.LedgerEntry).DecodeSparse(encoded[:length], outline, 0))
	}
	for length := range outline {
		require.Error(t, new(record.LedgerEntry).DecodeSparse(encoded, outline[:length], 0))
	}
}
