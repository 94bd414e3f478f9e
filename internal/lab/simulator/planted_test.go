package simulator

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	plantsBugs       = flag.Bool("planted", false, "run TestPlantedBugsAreCaught, which builds the simulator once per bug")
	expectedConcerns = flag.String("expected-concerns", "", "the comma-separated concerns of TestExpectedViolations")
)

const maxPlantedSeeds = 2000

// patch replaces the only occurrence of old in a file of the module.
type patch struct{ file, old, new string }

var plantedBugs = []struct {
	name     string
	concerns []Concern
	patches  []patch
}{
	{"quorum 4", []Concern{ConcernAgreement, ConcernDurability}, []patch{
		{"record/primitives.go", "Quorum = OwnerCount - MaxFaultyOwners", "Quorum = 4"},
	}},
	{"no sync before send", []Concern{ConcernDoubleSignature}, []patch{
		{"internal/consensus/propose.go", "c.output.Sync = true", ""},
	}},
	{"no recovery fence", []Concern{ConcernDoubleSignature}, []patch{
		{"internal/recovery/recovery.go", "t.fenceRound = max(t.fenceRound, answer.ProvenRound+1)", "_ = answer"},
	}},
	{"two votes from one owner counted", []Concern{ConcernDistinctOwners}, []patch{
		{"internal/scheduler/vote.go", "return j.runs[owner].state == runPending", "return j.runs[owner].state == runVoted || j.runs[owner].state == runPending"},
		{"internal/scheduler/vote.go", "s.stats.CountedVotes++", "repeatCount := countTrue(r.state == runVoted)"},
		{"internal/scheduler/vote.go", "j.countVotesFor(r.outputIndex) == record.VoteQuorum", "j.countVotesFor(r.outputIndex)+repeatCount >= record.VoteQuorum"},
	}},
	{"no duplicate check", []Concern{ConcernOneOutcome, ConcernDeviceOrder}, []patch{
		{"internal/scheduler/submit.go", "return Skip{Reason: SkipDuplicate, HeadSequence: device.Sequence}", ""},
	}},
	{"maximum instead of median clock", []Concern{ConcernLogClock}, []patch{
		{"internal/consensus/linearize.go", "values[len(values)/2]", "values[len(values)-1]"},
	}},
	{"no snapshot request", []Concern{ConcernProgress}, []patch{
		{"internal/consensus/catchup.go", "= true, now+snapshotInterval", "= false, now+snapshotInterval"},
	}},
}

// TestPlantedBugsAreCaught proves that every checker can fail. Each bug exists only in the overlay
// of one build, so the product has no switch for it.
func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plantsBugs {
		t.Skip("needs -planted")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var concerns []string
			for _, concern := range bug.concerns {
				concerns = append(concerns, string(concern))
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, bug.patches), "-vet=off", "-v",
				"-run", "TestExpectedViolations", ".", "-expected-concerns", strings.Join(concerns, ",")).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "--- PASS: TestExpectedViolations")
			t.Logf("%s", output)
		})
	}
}

// writeOverlay returns the path of a file for the -overlay flag of go build.
func writeOverlay(t *testing.T, patches []patch) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, change := range patches {
		originalPath, err := filepath.Abs(filepath.Join("..", "..", "..", change.file))
		require.NoError(t, err)
		sourcePath, isPatched := replacements[originalPath]
		if !isPatched {
			sourcePath = originalPath
		}
		source, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), change.old), "occurrences of %q in %s", change.old, change.file)
		replacements[originalPath] = filepath.Join(directory, strings.ReplaceAll(change.file, "/", "_"))
		require.NoError(t, os.WriteFile(replacements[originalPath], []byte(strings.Replace(string(source), change.old, change.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// TestExpectedViolations runs seeds, in a build with a planted bug, until each expected checker has failed.
func TestExpectedViolations(t *testing.T) {
	if *expectedConcerns == "" {
		t.Skip("TestPlantedBugsAreCaught runs this test")
	}
	remaining := strings.Split(*expectedConcerns, ",")
	for seed := uint64(1); len(remaining) > 0; seed++ {
		require.LessOrEqual(t, seed, uint64(maxPlantedSeeds), "no seed violated %q", remaining)
		for _, violation := range Run(seed).Violations {
			if index := slices.Index(remaining, string(violation.Concern)); index >= 0 {
				t.Logf("seed %d: %.160v", seed, violation)
				remaining = slices.Delete(remaining, index, index+1)
			}
		}
	}
}
