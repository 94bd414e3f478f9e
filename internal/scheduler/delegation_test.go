package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// runDelegations is a rule workload, so TestRestoreAtEveryCommit runs its checks.
func runDelegations(t *testing.T, observe observer) {
	c := newCluster(t, 14, 4, observe)
	digest, worker, carrier := c.startJob(), record.WorkerID{Owner: 1}, record.Owner(5)
	countVotes := func(votes ...payload.Vote) int {
		return len(filterRecords[*record.CountedVote](c.apply(carrier, payload.Payload{Votes: votes}).Records))
	}
	require.Zero(t, countVotes(c.signVote(record.WorkerID{Owner: 1, Index: 1}, digest, correctOutput)...), "another worker of the assigned owner")
	require.Zero(t, countVotes(c.signVote(record.WorkerID{Owner: 1, Index: 9}, digest, correctOutput)...), "a worker that is not enrolled")

	newPrivateKey := testconsortium.DeriveKey("replacement")
	newKey, status := record.GetPublicKey(newPrivateKey), newStatus(worker, payload.WorkerUp, 4)
	underNewKey := payload.SignVote(c.Manifest.ID(), newPrivateKey, record.Vote{RequestDigest: digest, Worker: worker, Output: correctOutput})
	c.apply(1, payload.Payload{WorkerStatuses: []payload.WorkerStatus{c.addDelegation(status, newKey)}})
	require.Zero(t, countVotes(underNewKey), "a key that is delegated, but not enrolled")

	undelegated := c.addDelegation(status, getWorkerKey(worker))
	undelegated.Key = newKey
	c.apply(1, payload.Payload{Enrollments: []payload.Enrollment{c.newKeyChange(1, record.RoleWorker, "w0", newKey)}, WorkerStatuses: []payload.WorkerStatus{undelegated}})
	require.False(t, c.scheduler.ListWorkers(1)[0].IsDelegated)
	require.EqualValues(t, 1, c.scheduler.GetStats().JunkEntries[1])
	c.apply(1, payload.Payload{WorkerStatuses: []payload.WorkerStatus{c.addDelegation(status, newKey)}})
	require.True(t, c.scheduler.ListWorkers(1)[0].IsDelegated)
	require.Zero(t, countVotes(underNewKey), "a key from after the assignment")

	// A rival's seat carries the vote, whose key was valid at the assignment.
	counted := findOnly[*record.CountedVote](t, c.apply(carrier, payload.Payload{Votes: c.signVote(worker, digest, correctOutput)}).Records)
	require.NoError(t, certificate.NewVerifier(c.Manifest).VerifyCountedVote(0, counted))
	require.Zero(t, c.scheduler.GetStats().JunkEntries[carrier])
}

func TestSealedRequestOrNamedInputsForABuiltInKernelFailAsInvalid(t *testing.T) {
	c := newCluster(t, 14, 4)
	inputs, err := record.NewNamedInputs([]record.NamedInput{{Name: "left", Bytes: 1000}})
	require.NoError(t, err)
	for _, edit := range []func(*record.Request){
		func(r *record.Request) { r.NamedInputs = inputs },
		func(r *record.Request) { r.Seal.KeyDigest = record.Digest{1} },
	} {
		request := c.newRequest(0)
		request.Nonce = record.Nonce{1}
		edit(&request)
		require.Equal(t, record.StatusInvalidRequest, findOnly[*record.Outcome](t, c.submit(c.signRequest(0, request)).Records).Status)
	}
	request := c.newRequest(0)
	request.Nonce = record.Nonce{1}
	assignment := findOnly[*record.Assignment](t, c.submit(c.signRequest(0, request)).Records)
	require.Equal(t, request, assignment.Request)
	require.Len(t, assignment.Replicas, record.VoteQuorum)
}
