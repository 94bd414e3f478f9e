package scheduler_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// signRevocation returns a revocation of owner 0 with the seat key of signer.
func (c *cluster) signRevocation(signer record.Owner, role record.Role, targets ...payload.RevocationTarget) payload.Payload {
	revocation := payload.Revocation{Role: role, Targets: targets}
	return payload.Payload{Revocations: []payload.SignedRevocation{{Revocation: revocation, Signature: c.Manifest.ID().Sign(c.SigningKeys[signer], &revocation)}}}
}

func runRevocations(t *testing.T, observe observer) {
	const carrier = 4
	c, replicas := newCluster(t, 14, 4, observe), []record.WorkerID{testRelay, {Owner: 1}, {Owner: 2}}
	c.silent[0] = true
	c.advanceClock(200)
	digest := c.apply(carrier, c.newRelayBatch(carrier, replicas, nil)).NewTasks[0].RequestDigest
	worker := payload.RevocationTarget{Name: "w1", Revision: 1}
	require.Empty(t, c.apply(carrier, c.signRevocation(carrier, record.RoleWorker, worker)).Records, "a rival's signature")

	// The worker's run moves, and its batches and later runs are over.
	revocation := c.signRevocation(0, record.RoleWorker, payload.RevocationTarget{Name: "unknown"}, payload.RevocationTarget{Name: "w0", Revision: 2}, worker)
	result := c.apply(carrier, revocation)
	require.Equal(t, newEnrollment(0, record.RoleWorker, "w1", record.PublicKey{}).Enrollment, *findOnly[*record.Enrollment](t, result.Records))
	extension := findOnly[*record.Extension](t, result.Records)
	require.Equal(t, []any{digest, record.ReasonWorkerDown}, []any{extension.RequestDigest, extension.Reason})
	require.Equal(t, scheduler.SkipStaleBatch, c.apply(carrier, c.newRelayBatch(carrier, replicas, nil)).Skips[0].Reason)
	result = c.submit(c.signRequest(0, c.newRequest(0), replicas...))
	require.NotContains(t, listWorkers(result.NewTasks[0].Replicas), testRelay)
	ignoredCount := c.scheduler.GetStats().IgnoredVotes
	c.apply(carrier, payload.Payload{Votes: c.signVote(testRelay, result.NewTasks[0].RequestDigest, correctOutput)})
	require.Equal(t, ignoredCount+1, c.scheduler.GetStats().IgnoredVotes)

	// A second revocation voids an enrollment in flight, and neither applies to a later one, even of the same key.
	late := c.newKeyChange(0, record.RoleWorker, "w1", getWorkerKey(testRelay))
	second := c.signRevocation(0, record.RoleWorker, payload.RevocationTarget{Name: "w1", Revision: 2})
	c.applyBlocks(5, c.newBlock(0, payload.Payload{Enrollments: []payload.Enrollment{late}}), c.newBlock(carrier, second))
	requireKey := func(expected record.PublicKey) {
		t.Helper()
		key, _ := c.scheduler.FindPrincipalKey(late.Principal)
		require.Equal(t, expected, key)
	}
	requireKey(record.PublicKey{})
	c.apply(0, payload.Payload{Enrollments: []payload.Enrollment{c.newKeyChange(0, record.RoleWorker, "w1", late.Key)}})
	c.applyBlocks(5, c.newBlock(carrier, revocation), c.newBlock(carrier, second))
	requireKey(late.Key)

	// The carrier pays one price for any number of names.
	c.advanceClock(100)
	var targets []payload.RevocationTarget
	for revision := range uint32(100) {
		targets = append(targets, payload.RevocationTarget{Name: "d0", Revision: revision + 1})
	}
	submission := c.signRequest(carrier, c.newRequest(0), replicas...)
	c.apply(carrier, c.signRevocation(0, record.RoleDevice, targets...))
	require.EqualValues(t, budget.RevocationUnits, c.scheduler.GetBudget(carrier).SpentRequestUnits)
	require.EqualValues(t, 1+budget.KeyChangeUnits+99*budget.IgnoredEntryUnits, c.scheduler.GetBudget(0).SpentRequestUnits)
	require.Equal(t, scheduler.SkipUnauthorized, c.apply(carrier, payload.Payload{Submissions: []payload.Submission{submission}}).Skips[0].Reason)
	require.Zero(t, c.scheduler.GetStats().JunkEntries[carrier])
}

func TestRevocationsStopAtTheBudgetsOfTheirAuthorAndOwner(t *testing.T) {
	c := newCluster(t, 14, 4)
	var blocks []scheduler.Block
	for first := uint32(1); len(blocks) < 120; first += payload.MaxRevocationTargets {
		targets := make([]payload.RevocationTarget, payload.MaxRevocationTargets)
		for index := range targets {
			targets[index] = payload.RevocationTarget{Name: "d0", Revision: first + uint32(index)}
		}
		blocks = append(blocks, c.newBlock(1, c.signRevocation(0, record.RoleDevice, targets...)))
	}
	c.applyBlocks(5, blocks...)
	require.InDelta(t, budget.RequestCapacityUnits, c.scheduler.GetBudget(0).SpentRequestUnits, budget.IgnoredEntryUnits)
	c.applyBlocks(5, slices.Repeat(blocks[:1], 500)...)
	require.InDelta(t, budget.RequestCapacityUnits, c.scheduler.GetBudget(1).SpentRequestUnits, budget.RevocationUnits)
}
