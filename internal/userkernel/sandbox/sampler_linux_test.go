package sandbox

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEstimateFollowsGrowthAndScansOnlyWithCreditOrAtTheLimit(t *testing.T) {
	const script = `import sys, threading
blocks = []
while print(flush=True) or sys.stdin.readline():
    blocks.append(b"x" * (64 << 20))
    threading.Thread(target=threading.Event().wait).start()`
	g, err := Start(Spec{Command: []string{"sh", "-c", `python3 -c "$0"; exit`, script}, Directory: t.TempDir()}, io.Discard)
	require.NoError(t, err)
	defer g.Close()
	stdout := bufio.NewScanner(g.Stdout)
	require.True(t, stdout.Scan())
	first := g.EstimateUsage(1 << 30)
	for scanCount := 0; !g.sampler.creditEmptyAt.After(time.Now()); scanCount++ {
		require.Less(t, scanCount, 100_000, "scans are not charged")
		g.EstimateUsage(1 << 30)
	}

	// An hour without execution earns no credit.
	g.Stop()
	g.sampler.stoppedAt = g.sampler.stoppedAt.Add(-time.Hour)
	g.Continue()
	fmt.Fprintln(g.Stdin)
	require.True(t, stdout.Scan())
	estimate := g.EstimateUsage(1 << 30)
	require.Greater(t, estimate.ResidentBytes, first.ResidentBytes+60<<20)
	require.Equal(t, first.ThreadCount, estimate.ThreadCount, "only a scan counts threads")
	require.Equal(t, first.ThreadCount+1, g.EstimateUsage(64<<20).ThreadCount)
}
