package kernel_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/manifest"
)

var update = flag.Bool("update", false, "add missing cases to the golden file of kernel.Revision and to the self-test's answers")

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func listFiles(t testing.TB, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func computeGoldenOutputs(t *testing.T) string {
	var outputs strings.Builder
	addOutput := func(label, name string, costMs uint32, input []byte) {
		fmt.Fprintf(&outputs, "%s %s %dms\t%s\n", name, label, costMs, runJob(t, newJob(name, costMs, input)))
	}
	for _, file := range sample.GenerateFiles() {
		input := readFile(t, "../../samples/"+file.Name)
		for _, name := range kernelNames {
			addOutput(file.Name, name, 50, input)
		}
		addOutput(file.Name, file.Kernel, 120, input)
		addOutput(file.Name+"-truncated", file.Kernel, 50, input[:len(input)/2])
	}
	for _, name := range kernelNames {
		addOutput("generated", name, 50, sample.Generate(name, 1, 200_000))
	}
	for _, path := range listFiles(t, "testdata/*.??g") {
		addOutput(filepath.Base(path), kernel.PlateRead, 50, readFile(t, path))
		addOutput(filepath.Base(path), kernel.DamageCheck, 50, readFile(t, path))
	}
	for _, export := range loadExports(t) {
		fmt.Fprintf(&outputs, "%s %s\t%s\n", kernel.ColdChain, export.name, analyzeLog(t, export.file, export.parameters, 50))
	}
	return outputs.String()
}

// A difference here means that this build would disagree with other replicas. -update changes no
// recorded output: that takes a new kernel.Revision, which has its own file.
func TestGoldenOutputs(t *testing.T) {
	t.Parallel()
	answers, err := kernel.ComputeAnswers()
	require.NoError(t, err)
	actual := computeGoldenOutputs(t) + answers
	path := fmt.Sprintf("testdata/golden-revision-%d.txt", kernel.Revision)
	if *update {
		recorded, _ := os.ReadFile(path) // A new revision has no file.
		for line := range strings.Lines(string(recorded)) {
			require.True(t, strings.Contains(actual, line), "this output changed without a new kernel.Revision: %s", line)
		}
		require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
		require.NoError(t, os.WriteFile("selftest/answers.txt", []byte(answers), 0o644))
	}
	require.Equal(t, string(readFile(t, path)), actual, "a changed output needs a new kernel.Revision; a new case needs -update")
}

// Seats with equal rules run side by side, so their workers must compute equal outputs.
func TestRevisionChangesOnlyWithTheRulesVersion(t *testing.T) {
	revisionByRulesVersion := map[int]int{1: 1, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2, 7: 2, 8: 2, 9: 2, 10: 2, 11: 2, 12: 2, 13: 3, 14: 3, 15: 3, 16: 3, 17: 3, 18: 3, 19: 3, 20: 3, 21: 3, 22: 3, 23: 3, 24: 3, 25: 3, 26: 3, 27: 3, 28: 4, 29: 4, 30: 4, 31: 4, 32: 4, 33: 4, 34: 4, 35: 4, 36: 4, 37: 4, 38: 4, 39: 4, 40: 4, 41: 4, 42: 4, 43: 4, 45: 4, 46: 4, 47: 4, 48: 4, 49: 4, 50: 4, 51: 5, 52: 5}
	require.Equal(t, revisionByRulesVersion[manifest.RulesVersion], kernel.Revision)
}

func TestSelfTestNamesTheInputThatDiffers(t *testing.T) {
	t.Parallel()
	require.NoError(t, kernel.RunSelfTest())
	altered := strings.Replace(string(readFile(t, "selftest/answers.txt")), "gray-11.jpg\t", "gray-11.jpg\t0", 1)
	require.ErrorContains(t, kernel.CheckAnswers(altered), "selftest/decode/gray-11.jpg")
}

func BenchmarkSelfTest(b *testing.B) {
	for b.Loop() {
		require.NoError(b, kernel.RunSelfTest())
	}
}
