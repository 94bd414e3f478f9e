package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

func encodeRecords(records []record.Record) []byte {
	return codec.Append(nil, codec.Func(func(c *codec.Codec) {
		codec.List(c, "records", &records, record.MaxEntryRecords, record.CodeRecord)
	}))
}

// newRestoreCheck returns an onCommit that applies each commit to the previous commit's snapshot too.
func newRestoreCheck(t *testing.T) func(*model, scheduler.Commit, *scheduler.Result) {
	var snapshot []byte
	return func(m *model, commit scheduler.Commit, expected *scheduler.Result) {
		if snapshot != nil {
			restored, err := scheduler.Restore(m.manifest, snapshot)
			require.NoError(t, err)
			actual := restored.Apply(commit)
			require.Equal(t, encodeRecords(expected.Records), encodeRecords(actual.Records))
			require.Equal(t, expected, actual)
			require.Equal(t, m.scheduler.GetStatus(), restored.GetStatus())
			require.Equal(t, m.scheduler.AppendSnapshot(nil), restored.AppendSnapshot(nil))
		}
		snapshot = m.scheduler.AppendSnapshot(snapshot[:0])
	}
}

func TestRestoreWhileThrottled(t *testing.T) {
	t.Parallel()
	s := newSteadyScenario(14, 8, 3500, 90)
	s.deviceCount = 70
	s.faults = []fault{{behavior: floodJobs, owners: attackers[:1], fromMs: 2500, amount: 1, costMs: 250}}
	checkRestore, throttled := newRestoreCheck(t), false
	s.onCommit = func(m *model, commit scheduler.Commit, result *scheduler.Result) {
		checkRestore(m, commit, result)
		throttled = throttled || m.scheduler.GetStatus().Owners[attackers[0]].Throttled
	}
	requireAllCertified(t, runModel(t, s))
	require.True(t, throttled)
}

func TestRestoreAtEveryCommit(t *testing.T) {
	t.Parallel()
	s := newSteadyScenario(14, 4, 3000, 50)
	s.deviceCount, s.slowUploadMs, s.runNoise = 21, 40, 0.1
	s.faults = []fault{
		{behavior: withhold, owners: attackers, probability: 0.5},
		{behavior: forge, owners: attackers, probability: 0.3, fromMs: 1500},
		{behavior: declineLate, owners: attackers, probability: 0.2},
		{behavior: floodPhantoms, owners: attackers[:1], amount: 1, costMs: 300, periodMs: 10_000, onMs: 10},
		{behavior: killOwner, owners: []record.Owner{3}, fromMs: 2000},
	}
	s.onCommit = newRestoreCheck(t)
	r := runModel(t, s)
	requireAllCertified(t, r)
	for _, reason := range []record.ExtensionReason{record.ReasonMismatch, record.ReasonDeclined, record.ReasonSeatSilent, record.ReasonOverdue, record.ReasonSuspect} {
		require.Positive(t, r.stats.Extensions[reason], "no extension for reason %s", reason)
	}
}

// A submission that probes a straggler must leave no work for the next commit, since no snapshot would hold it.
func TestRestoreAfterStragglerProbeGivesTheSameRecords(t *testing.T) {
	c := newCluster(t, 28, 8, 7)
	straggler := record.WorkerID{Owner: 1}
	for range 2 {
		c.apply(1, payload.Payload{Declines: []payload.Decline{{RequestDigest: c.startJob(), Worker: straggler}}})
	}
	c.advanceClock(150) // The avoidance of 125 ms ends.
	c.startJob()        // This commit probes the straggler, and is the snapshot point.

	restored := *c
	var err error
	restored.scheduler, err = scheduler.Restore(c.Manifest, c.scheduler.AppendSnapshot(nil))
	require.NoError(t, err)

	expected, actual := c.applyBlocks(5).Records, restored.applyBlocks(5).Records
	require.Equal(t, len(expected), len(actual), "record count of the restored scheduler in the commit after the snapshot")
}
