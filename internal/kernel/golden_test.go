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
)

var update = flag.Bool("update", false, "rewrite testdata/golden.txt")

// A difference here means that this build would disagree with other replicas. If the cause is a
// change to a kernel or to a standard library decoder, increment kernel.Version.
func TestGoldenOutputs(t *testing.T) {
	t.Parallel()
	var outputs strings.Builder
	addOutput := func(label, name string, costMs uint32, input []byte) {
		fmt.Fprintf(&outputs, "%s %s %dms %s\n", name, label, costMs, runJob(t, newJob(name, costMs, input)))
	}
	for _, file := range sample.GenerateFiles() {
		input, err := os.ReadFile(filepath.Join("..", "..", "samples", file.Name))
		require.NoError(t, err)
		for _, name := range kernelNames {
			addOutput(file.Name, name, 50, input)
		}
		addOutput(file.Name, file.Kernel, 120, input)
		addOutput(file.Name+"-truncated", file.Kernel, 50, input[:len(input)/2])
	}
	for _, name := range kernelNames {
		addOutput("generated", name, 50, sample.Generate(name, 1, 200_000))
	}
	for _, fileName := range []string{"progressive.jpg", "cmyk.jpg", "interlaced.png"} {
		input, err := os.ReadFile(filepath.Join("testdata", fileName))
		require.NoError(t, err)
		addOutput(fileName, kernel.PlateRead, 50, input)
		addOutput(fileName, kernel.DamageCheck, 50, input)
	}

	path := filepath.Join("testdata", "golden.txt")
	if *update {
		require.NoError(t, os.WriteFile(path, []byte(outputs.String()), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), outputs.String())
}
