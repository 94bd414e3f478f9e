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
	expectedConcerns = flag.String("expected-concerns", "", "the concerns of TestExpectedViolations, separated by semicolons")
	expectedRun      = flag.String("expected-run", "seats", "the kind of run of TestExpectedViolations")
)

const (
	maxPlantedSeeds = 2000
	// bugVariable is the environment variable that selects one of pathBugs.
	bugVariable = "PLANTED_BUG"
)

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
			run := "seats"
			if index >= len(plantedBugs) {
				run = "amendments"
			}
			requireViolations(t, buildSimulator(t, bug.patches), bug.name, run, bug.concerns...)
		})
	}
	t.Run("path", func(t *testing.T) {
		t.Parallel()
		binaryPath := buildSimulator(t, listPathPatches())
		for _, bug := range pathBugs {
			t.Run(bug.name, func(t *testing.T) {
				t.Parallel()
				requireViolations(t, binaryPath, bug.name, bug.run, bug.concern)
			})
		}
	})
}

// TestPlantedBugsApply finds a patch that the product has outgrown, without a build.
func TestPlantedBugsApply(t *testing.T) {
	writeOverlay(t, listPathPatches())
	for _, bug := range slices.Concat(plantedBugs, plantedEpochBugs) {
		writeOverlay(t, bug.patches)
	}
}

// listPathPatches returns those of all pathBugs, with a file for each patched package that defines isPlanted.
func listPathPatches() (patches []patch) {
	for _, bug := range pathBugs {
		directory := filepath.Dir(bug.patch.file)
		definition := patch{file: filepath.Join(directory, "planted.go")}
		definition.new = fmt.Sprintf("package %s\nimport \"os\"\nfunc isPlanted(name string) bool { return os.Getenv(%q) == name }", filepath.Base(directory), bugVariable)
		if !slices.Contains(patches, definition) {
			patches = append(patches, definition)
		}
		patches = append(patches, patch{bug.patch.file, bug.patch.old, strings.ReplaceAll(bug.patch.new, "$", strconv.Quote(bug.name))})
	}
	return patches
}

// buildSimulator returns the path of this package's test binary, built with patches.
func buildSimulator(t *testing.T, patches []patch) string {
	binaryPath := filepath.Join(t.TempDir(), "simulator.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", binaryPath, "-overlay", writeOverlay(t, patches), "-vet=off", ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

func requireViolations(t *testing.T, binaryPath, bugName, run string, concerns ...Concern) {
	arguments := []string{"-test.v", "-test.run", "TestExpectedViolations", "-expected-run", run, "-seeds", strconv.Itoa(cmp.Or(maxSeedsByBug[bugName], maxPlantedSeeds))}
	var names []string
	for _, concern := range concerns {
		names = append(names, string(concern))
	}
	command := exec.CommandContext(t.Context(), binaryPath, append(arguments, "-expected-concerns", strings.Join(names, ";"))...)
	command.Env = append(os.Environ(), bugVariable+"="+bugName)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: TestExpectedViolations")
	t.Logf("%s", output)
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
		var source []byte
		if change.old != "" {
			source, err = os.ReadFile(sourcePath)
			require.NoError(t, err)
		}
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
	concerns, firstSeeds := strings.Split(*expectedConcerns, ";"), map[Concern]uint64{}
	runSeeds(runs[*expectedRun], 1, *seedCount, func(seed uint64, result Result) bool {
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
