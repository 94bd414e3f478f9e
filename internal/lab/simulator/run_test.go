package simulator

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", 256, "the number of seeds of TestSeeds")
)

// requiredCounters must be positive over the quick subset already, so that it reaches the rare paths.
var requiredCounters = []string{
	"CertifiedJobs", "DirectCommits", "DirectSkips", "IndirectCommits", "IndirectSkips", "Twins", "CollectedBlocks",
	"FenceResumes", "DiskResumes", "InstalledPositions", "StalledRounds", "FetchRequests", "RangeRequests", "RelayedBlocks", "SharedBlocks",
	"LostWrites", "CrashesBeforeSync", "EmptyDisks", "StaleDisks", "PowerLosses", "WallClockSteps", "EvidenceRecords", "Restrictions",
}

// TestSeeds stops at the first failures. Reproduce one with -first-seed=N -seeds=1.
func TestSeeds(t *testing.T) {
	total := Counters{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		group.Go(func() error {
			result := Run(seed)
			for _, violation := range result.Violations {
				t.Errorf("seed %d: %v", seed, violation)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.Add(result.Counters)
			total["Seeds"]++
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("\n%v", total)
	if *seedCount >= 256 && !t.Failed() {
		for _, name := range requiredCounters {
			require.Positive(t, total[name], name)
		}
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	first := Run(3)
	require.Positive(t, first.FinalCheckpoint.Height)
	require.Equal(t, first, Run(3))
	require.NotEqual(t, first.FinalCheckpoint, Run(4).FinalCheckpoint)
}
