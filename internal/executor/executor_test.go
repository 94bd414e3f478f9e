package executor

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
)

func TestSnapshotIsTheSameWithAnyNumberOfThreads(t *testing.T) {
	m := testconsortium.New().Manifest
	for _, threadCount := range []int{1, 2, 8} {
		t.Run(fmt.Sprint(threadCount), func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadCount))
			e, commit := New(m), &consensus.Commit{Index: 1, ClockMs: 10_000, Position: []byte("position")}
			step := e.Apply(commit)
			body := slices.Concat(step.SnapshotParts...)
			require.NoError(t, CheckSnapshot(m.ID(), &step.Entry.Checkpoint, body))
			position, rules, state, err := ParseSnapshot(body)
			require.NoError(t, err)
			require.Equal(t, commit.Position, position)
			require.Equal(t, Rules{Version: manifest.RulesVersion}, rules)
			require.Equal(t, e.GetScheduler().AppendSnapshot(nil), state)
		})
	}
}
