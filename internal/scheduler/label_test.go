package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

type ownerAction func(c *cluster, owner record.Owner, digest record.Digest)

func newInputReportAction(state payload.InputState) ownerAction {
	return func(c *cluster, owner record.Owner, digest record.Digest) {
		c.apply(owner, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest, State: state}}})
	}
}

var ownerActions = map[string]ownerAction{
	"none":           func(*cluster, record.Owner, record.Digest) {},
	"input present":  newInputReportAction(payload.InputPresent),
	"missing kernel": newInputReportAction(payload.InputPresentWithoutKernel),
	"distinct vote":  func(c *cluster, owner record.Owner, digest record.Digest) { c.vote(owner, digest, []byte{byte(owner)}) },
}

// computeFailureLabel has owners 0 to 4 take the action named honest on a job of owner 0, and owners 5 and 6 those named faulty.
func (c *cluster) computeFailureLabel(honest string, faulty [record.MaxFaultyOwners]string) record.Status {
	digest := c.startJobOn(0, 1, 2)
	for range 160 {
		c.applyBlocks(100)
	}
	for owner, name := range []string{honest, honest, honest, honest, honest, faulty[0], faulty[1]} {
		ownerActions[name](c, record.Owner(owner), digest)
	}
	return findOnly[*record.Outcome](c.tb, c.applyBlocks(scheduler.DeadlineMs).Records).Status
}

var expectedLabels = []struct {
	honestAction string
	label        record.Status
}{
	{"none", record.StatusInputUnavailable}, {"input present", record.StatusDeadlineExceeded},
	{"missing kernel", record.StatusInvalidRequest}, {"distinct vote", record.StatusNoAgreement},
}

func TestTwoOwnersCannotChangeAFailureLabel(t *testing.T) {
	t.Parallel()
	for _, expected := range expectedLabels {
		for first := range ownerActions {
			for second := range ownerActions {
				label := newCluster(t, 7, 4).computeFailureLabel(expected.honestAction, [...]string{first, second})
				require.Equal(t, expected.label, label, "honest action %q, faulty actions %q and %q", expected.honestAction, first, second)
			}
		}
	}
}

// Only owners 1 and 2 still have a worker, so no third owner can confirm the input.
func TestTwoVotesShowTheInputIfNoHonestWorkerLacksIt(t *testing.T) {
	c := newCluster(t, 3, 4)
	digest := c.startJob()
	c.vote(1, digest, correctOutput)
	c.vote(2, digest, correctOutput)
	c.apply(0, payload.Payload{WorkerStatuses: []payload.WorkerStatus{newStatus(record.WorkerID{}, payload.WorkerDown, 0)}})
	require.Equal(t, record.StatusDeadlineExceeded, findOnly[*record.Outcome](t, c.advanceClock(scheduler.DeadlineMs)).Status)
}

// computeSmallFleetLabel has each owner that has a worker take its entry of actions on a job of owner 0.
func computeSmallFleetLabel(t *testing.T, actions ...string) record.Status {
	c := newCluster(t, len(actions), 4)
	digest := c.startJob()
	for range 160 {
		c.applyBlocks(100)
	}
	for owner, action := range actions {
		ownerActions[action](c, record.Owner(owner), digest)
	}
	return findOnly[*record.Outcome](t, c.applyBlocks(scheduler.DeadlineMs).Records).Status
}

func TestOneOwnerCannotChangeAFailureLabelOnASmallFleet(t *testing.T) {
	c := newCluster(t, 3, 4)
	ownerActions["input present"](c, 2, c.startJob())
	require.Equal(t, record.StatusInputUnavailable, findOnly[*record.Outcome](t, c.advanceClock(scheduler.DeadlineMs)).Status, "a report right after the assignment")
	for faulty := range ownerActions {
		require.Equal(t, record.StatusInputUnavailable, computeSmallFleetLabel(t, "none", "none", faulty), "action %q", faulty)
		require.Equal(t, record.StatusDeadlineExceeded, computeSmallFleetLabel(t, faulty, "input present", "input present"), "action %q", faulty)
		require.Equal(t, record.StatusNoAgreement, computeSmallFleetLabel(t, "distinct vote", "distinct vote", faulty), "action %q", faulty)
		require.Equal(t, record.StatusInputUnavailable, computeSmallFleetLabel(t, "none", "none", faulty, faulty), "action %q of two owners", faulty)
	}
}

// The log is the same as that of two honest owners that have the input, and a third whose link has failed.
func TestFaultyMajorityCannotChangeAFailureLabel(t *testing.T) {
	var violation error
	if label := computeSmallFleetLabel(t, "none", "input present", "input present"); label != record.StatusInputUnavailable {
		violation = fmt.Errorf("two false input reports of three change the label to %s", label)
	}
	knownbug.ExpectFailure(t, "K19", violation)
}

func runFailureLabels(t *testing.T, observe observer) {
	c := newCluster(t, 7, 4, observe)
	for _, expected := range expectedLabels {
		require.Equal(t, expected.label, c.computeFailureLabel(expected.honestAction, [...]string{"distinct vote", "input present"}))
	}
}
