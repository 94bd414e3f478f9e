package simulator

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	plantsBugs       = flag.Bool("planted", false, "run TestPlantedBugsAreCaught, which builds the simulator once per bug")
	expectedConcerns = flag.String("expected-concerns", "", "the comma-separated concerns of TestExpectedViolations")
	usesAmendments   = flag.Bool("amendments", false, "make TestExpectedViolations cross epochs")
)

const maxPlantedSeeds = 2000

// maxSeedsByBug replaces maxPlantedSeeds for the bugs that only a rare attack triggers.
var maxSeedsByBug = map[string]int{"suspended blocks relayed": 5000, "slow range peer kept": 5000, "any awaited twin kept": 5000, "any twin linked": 5000}

// TestPlantedBugsAreCaught proves that every checker can fail. Each bug exists only in the overlay
// of one build, so the product has no switch for it.
func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plantsBugs {
		t.Skip("needs -planted")
	}
	for index, bug := range slices.Concat(plantedBugs, plantedEpochBugs) {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var concerns []string
			for _, concern := range bug.concerns {
				concerns = append(concerns, string(concern))
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, bug.patches), "-vet=off", "-v", "-timeout=30m",
				"-run", "TestExpectedViolations", ".", "-expected-concerns", strings.Join(concerns, ","), fmt.Sprint("-amendments=", index >= len(plantedBugs)),
				"-seeds", strconv.Itoa(cmp.Or(maxSeedsByBug[bug.name], maxPlantedSeeds))).CombinedOutput()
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
	concerns, firstSeeds := strings.Split(*expectedConcerns, ","), map[Concern]uint64{}
	run := Run
	if *usesAmendments {
		run = RunWithAmendments
	}
	runSeeds(run, 1, *seedCount, func(seed uint64, result Result) bool {
		for _, violation := range result.Violations {
			if slices.Contains(concerns, string(violation.Concern)) {
				firstSeeds[violation.Concern] = min(cmp.Or(firstSeeds[violation.Concern], seed), seed)
			}
		}
		return len(firstSeeds) < len(concerns)
	})
	t.Logf("first failing seeds: %v", firstSeeds)
	require.Len(t, firstSeeds, len(concerns), "violated concerns of %q", concerns)
}
