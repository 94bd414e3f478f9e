package scheduler_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
)

// joinSnapshotParts differs from AppendSnapshot if a part has kept an outdated encoding.
func joinSnapshotParts(s *scheduler.Scheduler) (joined []byte) {
	s.EncodePrincipalParts(1)
	for _, part := range s.ListSnapshotParts() {
		part.Encode()
		joined = append(joined, part.Bytes[4:]...)
	}
	return joined
}

func TestConcatenatedSnapshotPartsRestore(t *testing.T) {
	s := newPeakScenario(28, 500, 1)
	s.deviceCount = 10_000
	var commitCount, maxOpenJobCount int
	s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
		if commitCount++; commitCount%20 != 1 {
			return
		}
		joined := joinSnapshotParts(m.scheduler)
		require.True(t, bytes.Equal(m.scheduler.AppendSnapshot(nil), joined), "commit %d", commitCount)
		restored, err := scheduler.Restore(m.manifest, joined)
		require.NoError(t, err)
		require.True(t, bytes.Equal(restored.AppendSnapshot(nil), joined), "commit %d", commitCount)
		maxOpenJobCount = max(maxOpenJobCount, m.scheduler.GetOpenJobCount())
	}
	runModel(t, s)
	require.Greater(t, maxOpenJobCount, 128, "the jobs must span several parts")
}
