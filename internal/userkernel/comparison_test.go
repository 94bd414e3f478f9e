package userkernel

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/userkernel/cpuclass"
	"github.com/kaldmark-port/tallyport/manifest"
)

func buildProbe(t *testing.T, directory, architecture string) {
	build := exec.Command("go", "build", "-o", filepath.Join(directory, architecture), "./testdata/cpuprobe")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOARCH="+architecture)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func writeInputs(t *testing.T, inputs ...string) string {
	directory := t.TempDir()
	for index, input := range inputs {
		writeFile(t, directory, fmt.Sprint(index), input)
	}
	return directory
}

func listDistinctScripts(count int) (scripts []string) {
	for index := range count {
		scripts = append(scripts, fmt.Sprint(": ", index))
	}
	return scripts
}

func beginComparison(t *testing.T, bundle *Bundle, inputs ...string) *Comparison {
	comparison, err := BeginComparison(t.Context(), bundle, config.KernelHost{}, writeInputs(t, inputs...))
	require.NoError(t, err)
	return comparison
}

func TestEmulationReachesProgramsThatTheKernelExecutes(t *testing.T) {
	directory := t.TempDir()
	buildProbe(t, directory, runtime.GOARCH)
	require.NoError(t, os.Symlink(runtime.GOARCH, filepath.Join(directory, "probe")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "script"), []byte("#!/bin/sh\nexec env "+directory+"/probe \"$@\""), 0o700))
	bundle := installShellKernel(t, t.TempDir())
	comparison, err := BeginComparison(t.Context(), bundle, config.KernelHost{AllowedPaths: []string{directory}},
		writeInputs(t, "output=$("+directory+"/script 'a b' '' c)"))
	require.NoError(t, err)
	baseline := comparison.Emulations[0]
	require.ErrorContains(t, comparison.CompareClass(t.Context(), baseline),
		fmt.Sprintf(`emulated:     {"class":%q,"arguments":"[%s/probe a b  c]","TZ":"UTC"}`, baseline.Class.Name, directory))
}

func TestEmulatedKernelStaysInTheSandbox(t *testing.T) {
	secretPath := writeFile(t, t.TempDir(), "secret", "1")
	comparison := beginComparison(t, installShellKernel(t, t.TempDir()), `output="{\"secret\":\"$(cat `+secretPath+`)\"}"`)
	require.Equal(t, `{"secret":""}`, comparison.outputs[1])
	require.NoError(t, comparison.CompareClass(t.Context(), comparison.Emulations[0]))
}

func TestComparisonFindsADifferenceOnEachClassOfBothArchitectures(t *testing.T) {
	directory := t.TempDir()
	buildProbe(t, directory, "amd64")
	buildProbe(t, directory, "arm64")
	writeFile(t, directory, "vector", "")
	writeFile(t, directory, "kernel.toml", "name = 'probe'\ncommand = ['./${ARCH}']\ncost_ms = 1\n[[vectors]]\ninput_file = 'vector'\noutput = '{}'")
	bundle := loadBundle(t, directory)
	var names []string
	for _, emulation := range beginComparison(t, bundle, "").Emulations {
		name := emulation.Class.Name
		names = append(names, name)
		err := beginComparison(t, bundle, "other", name).CompareClass(t.Context(), emulation)
		if name == cpuclass.DetectHost().Name {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "1 of 3 outputs differ on an emulated "+name)
		}
	}
	require.ElementsMatch(t, []string{"sse4.2", "avx2", "neon", "neon-dotprod", "neon-i8mm"}, names)

	// A program may refuse an architecture's oldest class, and no other.
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == cpuclass.DetectHost().Name }) {
		writeFile(t, directory, name, "")
	}
	comparison := beginComparison(t, loadBundle(t, directory), "")
	for _, emulation := range comparison.Emulations {
		switch err := comparison.CompareClass(t.Context(), emulation); {
		case emulation.Class.IsBaseline:
			require.ErrorIs(t, err, ErrUnsupportedClass)
		case emulation.Class.Name != cpuclass.DetectHost().Name:
			require.ErrorContains(t, err, "kernel_crashed")
			require.NotErrorIs(t, err, ErrUnsupportedClass)
		}
	}
	require.Equal(t, []string{cpuclass.DetectHost().Name}, slices.Compact(comparison.classNames))
}

func TestComparisonSaysWhatToInstall(t *testing.T) {
	bundle, directory := installShellKernel(t, t.TempDir()), t.TempDir()
	t.Setenv("PATH", directory)
	_, err := BeginComparison(t.Context(), bundle, config.KernelHost{}, "")
	require.ErrorContains(t, err, "apt-get install qemu-user")
	for _, name := range []string{"qemu-x86_64", "qemu-aarch64"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\necho "+name+" version 6.2.0"), 0o700))
	}
	_, err = BeginComparison(t.Context(), bundle, config.KernelHost{}, "")
	require.ErrorContains(t, err, "has version 6.2")
}

func TestRecordNeedsEnoughDistinctAcceptedInputs(t *testing.T) {
	inputs := append(listDistinctScripts(MinComparedInputs-2), ": 0", `output='{"error":"rejected"}'`)
	_, err := beginComparison(t, installShellKernel(t, t.TempDir()), inputs...).WriteRecord()
	require.ErrorContains(t, err, fmt.Sprint("got ", MinComparedInputs-1))
}

func TestRecordAllowsAPinOfItsFilesOnly(t *testing.T) {
	directory := t.TempDir()
	unrecorded := installShellKernel(t, directory)
	require.ErrorContains(t, unrecorded.CheckPinnable(), "no record")
	require.Contains(t, DescribeComparison(&unrecorded.Kernel), "WARNING")
	inputs := listDistinctScripts(MinComparedInputs)
	comparison := beginComparison(t, unrecorded, inputs...)
	comparison.classNames = []string{"avx512"} // As on another machine.
	recorded, err := comparison.WriteRecord()
	require.NoError(t, err)
	require.NoError(t, recorded.CheckPinnable())
	require.NotEqual(t, unrecorded.Digest, recorded.Digest)

	comparison = beginComparison(t, recorded, inputs...)
	comparison.classNames, comparison.outputs[1] = []string{"neon"}, `{"other":1}`
	_, err = comparison.WriteRecord()
	require.ErrorContains(t, err, "had other outputs")
	comparison.outputs[1] = "{}"
	extended, err := comparison.WriteRecord()
	require.NoError(t, err)
	require.Contains(t, DescribeComparison(&extended.Kernel), "11 inputs gave identical outputs on avx512, neon; not compared on sse4.2, avx2")
	require.NoError(t, extended.CheckPin(&extended.Kernel))

	// A drafter cannot claim more than the record says.
	writeFile(t, directory, "model", "changed")
	changed := loadBundle(t, directory)
	require.ErrorContains(t, changed.CheckPinnable(), "its files changed")
	require.NoError(t, changed.CheckPin(&changed.Kernel))
	forged := changed.Kernel
	forged.Vectors = extended.Vectors
	require.ErrorContains(t, changed.CheckPin(&forged), "but cpu-comparison.json does not")
}

func TestSummaryFitsBesideTheMostVectors(t *testing.T) {
	directory := t.TempDir()
	installShellKernel(t, directory)
	definition := "name = 'shell'\ncommand = ['sh', 'kernel.sh']\ncost_ms = 1\n"
	for index := range manifest.MaxKernelVectors {
		definition += fmt.Sprintf("[[vectors]]\ninput_file = '%d'\noutput = '{}'\n", index)
		writeFile(t, directory, fmt.Sprint(index), strings.Repeat(" ", index))
	}
	writeFile(t, directory, "kernel.toml", definition)
	unrecorded := loadBundle(t, directory)
	recorded, err := beginComparison(t, unrecorded, "").WriteRecord()
	require.NoError(t, err)
	require.NoError(t, recorded.Validate())
	require.NotNil(t, findSummary(&recorded.Kernel))
	require.Len(t, recorded.KnownAnswers, manifest.MaxKernelVectors)
	// An earlier release pins the same files without the summary.
	unrecorded.Digest = recorded.Digest
	require.NoError(t, recorded.CheckPin(&unrecorded.Kernel))
}

func TestExampleKernelsCanBePinned(t *testing.T) {
	paths, err := filepath.Glob("../../examples/kernels/*/kernel.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, loadBundle(t, filepath.Dir(path)).CheckPinnable())
	}
}
