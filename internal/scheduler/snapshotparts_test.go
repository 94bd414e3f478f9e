package scheduler_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
)

func TestConcatenatedSnapshotPartsRestore(t *testing.T) {
	s := newPeakScenario(28, 500, 1)
	s.deviceCount = 10_000
	var commitCount, maxOpenJobCount int
	s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
		if commitCount++; commitCount%20 != 1 {
			return
		}
		var joined []byte
		for _, part := range m.scheduler.ListSnapshotParts() {
			joined = codec.Append(joined, part)
		}
		restored, err := scheduler.Restore(m.manifest, joined)
		require.NoError(t, err)
		require.True(t, bytes.Equal(restored.AppendSnapshot(nil), joined), "commit %d", commitCount)
		maxOpenJobCount = max(maxOpenJobCount, m.scheduler.GetOpenJobCount())
	}
	runModel(t, s)
	require.Greater(t, maxOpenJobCount, 128, "the jobs must span several parts")
}
