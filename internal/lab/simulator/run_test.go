package simulator

import (
	"flag"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const quickSeedCount = 512

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount  = flag.Uint64("seeds", quickSeedCount, "the number of seeds of TestSeeds")
	keepsGoing = flag.Bool("keep-going", false, "run all seeds although one has failed")
	isTraced   = flag.Bool("trace-seed", false, "with -seeds 1, print the faults, the records and the frames")
)

// requiredCounters must be positive over the quick subset already, so that it reaches the rare paths.
var requiredCounters = []string{
	"CertifiedJobs", "DirectCommits", "UnanimousCommits", "DirectSkips", "IndirectCommits", "IndirectSkips", "Twins", "CollectedBlocks",
	"FenceResumes", "DiskResumes", "InstalledPositions", "StalledRounds", "FetchRequests", "RangeRequests", "RelayedBlocks", "SharedBlocks",
	"LostWrites", "CrashesBeforeSync", "EmptyDisks", "StaleDisks", "PowerLosses", "WallClockSteps", "EvidenceRecords", "Restrictions",
	// Each limit and each exception to one.
	"BlocksAboveCeiling", "SponsoredTwins", "ProvenTwins", "StallTwins", "DroppedTwins", "PayloadsOverAccount", "AccountOverrides", "PayloadsOverSuspension",
	"EvictedPayloads", "BlocksOverCommitLimit", "FloodRestrictions", "FullBacklogs", "OmittedBlocks", "HolderQueries", "RangeTimeouts",
	"StreamPauses", "DroppedReads", "ReplayedSnapshots", "ReproposedPayloads", "DefaultLimits",
	"ComposedBlocks", "ComposedResponses", "InventedParents", "Outages", "EndedCoalitions",
}

var runs = map[string]func(uint64) Result{"seats": Run, "amendments": RunWithAmendments, "path": RunPath, "service": RunService, "fleet": RunFleetChanges, "kernels": RunKernels}

// runSeeds runs count seeds on all cores, and passes their results to handleResult one at a time. It starts
// no further seed once that has returned false.
func runSeeds(run func(uint64) Result, first, count uint64, handleResult func(seed uint64, result Result) bool) {
	var mutex sync.Mutex
	var isStopped atomic.Bool
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+count && !isStopped.Load(); seed++ {
		group.Go(func() error {
			result := run(seed)
			mutex.Lock()
			defer mutex.Unlock()
			if !handleResult(seed, result) {
				isStopped.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
}

// TestSeeds stops at the first failures. Reproduce one with -first-seed=N -seeds=1.
func TestSeeds(t *testing.T) { checkSeeds(t, Run, *seedCount, requiredCounters) }

// TestAmendmentSeeds runs a quarter as many seeds.
func TestAmendmentSeeds(t *testing.T) {
	checkSeeds(t, RunWithAmendments, (*seedCount+3)/4, []string{
		"EnactedAmendments", "TrustedEpochStarts", "MarkedEpochStarts", "FetchedEpochs", "Newcomers", "RetiredKeySignatures",
		"CertifiedJobs", "Crashes", "PowerLosses", "EmptyDisks", "StaleDisks", "TwinNodes", "Twins",
	})
}

// TestPathSeeds runs a sixteenth as many seeds.
func TestPathSeeds(t *testing.T) {
	counters := []string{
		"AcksAtSeats", "BusyOffers", "Conflicts", "DeviceMoves", "Escalations", "Extensions", "FullOffers", "HeldOffers", "InvalidDeliveries", "ProofsToReplicas",
		"Refusals", "RelayFailovers", "RequestsSentAhead", "Resubmissions", "ServedPulls", "SpentCredits", "Takeovers", "VotesAtOwnSeat",
	}
	for _, injected := range pathFaults {
		counters = append(counters, injected.name)
	}
	checkSeeds(t, RunPath, (*seedCount+15)/16, counters)
}

// TestServiceSeeds runs half as many as that.
func TestServiceSeeds(t *testing.T) {
	checkSeeds(t, RunService, (*seedCount+31)/32, []string{"DownSeats", "VotesBehindDownSeats", "LieWithheldRuns", "LieForgedOutputs"})
}

// TestFleetChangeSeeds runs as many.
func TestFleetChangeSeeds(t *testing.T) {
	checkSeeds(t, RunFleetChanges, (*seedCount+31)/32, []string{"Revocations", "ReplacedWorkers", "PausedSeats", "WorkerPartitions", "LieFalseDirectories"})
}

// TestKernelSeeds runs as many as TestPathSeeds.
func TestKernelSeeds(t *testing.T) {
	checkSeeds(t, RunKernels, (*seedCount+15)/16, []string{"CanceledKernelRuns", "EvictedInputs", "FullMemories", "HeldOffers", "SpentCredits"})
}

func checkSeeds(t *testing.T, run func(uint64) Result, count uint64, requiredCounters []string) {
	total := Counters{}
	if *isTraced {
		traceWriter = os.Stdout
	}
	handleResult := func(seed uint64, result Result) bool {
		for _, violation := range result.Violations {
			t.Errorf("seed %d: %v", seed, violation)
		}
		total.Add(result.Counters)
		total["Seeds"]++
		return *keepsGoing || !t.Failed()
	}
	runSeeds(run, *firstSeed, count, handleResult)
	// The rarest event occurs in one seed of about 400, and every change of the product draws other runs. So further seeds may supply it.
	lacksCounter := func() bool {
		return slices.ContainsFunc(requiredCounters, func(name string) bool { return total[name] == 0 })
	}
	if *seedCount >= quickSeedCount && !t.Failed() && lacksCounter() {
		runSeeds(run, *firstSeed+count, 3*count, func(seed uint64, result Result) bool { return handleResult(seed, result) && lacksCounter() })
	}
	t.Logf("\n%v", total)
	if *seedCount >= quickSeedCount && !t.Failed() {
		for _, name := range requiredCounters {
			require.Positive(t, total[name], name)
		}
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	for name, run := range runs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var previous Result
			for seed := range max(*seedCount/quickSeedCount, 2) {
				first := run(*firstSeed + seed)
				require.Positive(t, first.FinalCheckpoint.Height)
				require.Equal(t, first, run(*firstSeed+seed))
				require.NotEqual(t, previous.FinalCheckpoint, first.FinalCheckpoint)
				previous = first
			}
		})
	}
}
