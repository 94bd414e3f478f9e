package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
)

// maxPrintedOutputs bounds the differing outputs that are printed for one vector.
const maxPrintedOutputs = 3

func newKernelCommand() *cobra.Command {
	return newGroup("kernel", "Test a kernel of your own", newKernelTestCommand())
}

func addKernelFlag(command *cobra.Command, directories *[]string) {
	command.Flags().StringArrayVar(directories, "kernel", nil, "add the user's kernel in `DIR`, which has a kernel.toml; repeatable")
}

func loadBundles(directories []string) ([]*userkernel.Bundle, error) {
	var bundles []*userkernel.Bundle
	for _, directory := range directories {
		bundle, err := userkernel.Load(directory)
		if err != nil {
			return nil, err
		}
		bundles = append(bundles, bundle)
	}
	return bundles, nil
}

func newKernelTestCommand() *cobra.Command {
	var host config.KernelHost
	var roundCount int
	command := newCommand("test DIR", "Run a kernel on its vectors repeatedly, and report differing outputs and its cost", cobra.ExactArgs(1),
		func(ctx context.Context, out *console, arguments []string) error {
			if roundCount <= 0 {
				return newUsageError("--rounds must be positive, got %d", roundCount)
			}
			bundle, err := userkernel.Load(arguments[0])
			if err != nil {
				return err
			}
			out.printf("kernel %s version %d, digest %s", bundle.Name, bundle.Version, bundle.Digest)
			trial, err := userkernel.RunTrial(ctx, bundle, host, roundCount)
			if err != nil {
				return err
			}
			return reportTrial(out, bundle, trial)
		})
	command.Long = `Run the kernel in DIR on the vectors of DIR/kernel.toml, in the sandbox and with the limits of a worker.

The exit code is 1 if a run fails or an output differs. A median above the declared cost is a warning.
docs/writing-a-kernel.md describes the protocol and kernel.toml.`
	command.Flags().IntVar(&roundCount, "rounds", 5, fmt.Sprintf("runs of each vector in each of %d processes", userkernel.TrialProcessCount))
	command.Flags().StringArrayVar(&host.AllowedPaths, "allow-path", nil, "an absolute `PATH` that the kernel may read, as in a worker's kernel_allowed_paths; repeatable")
	return command
}

func reportTrial(out *console, bundle *userkernel.Bundle, trial *userkernel.Trial) error {
	var failures []error
	var excess time.Duration
	rows := table{{"VECTOR", "PARAMETERS", "BYTES", "RUNS", "DIFFERING", "MEDIAN", "MAX", "DECLARED COST"}}
	for index, result := range trial.Results {
		vector, runCount := bundle.KnownAnswers[index], len(result.Outputs)
		differing := slices.DeleteFunc(slices.Clone(result.Outputs), func(output string) bool { return output == vector.Output })
		if len(differing) > 0 {
			failures = append(failures, describeDifference(vector, result.Outputs))
		}
		slices.Sort(result.Durations)
		median, longest := result.Durations[runCount/2].Round(10*time.Microsecond), result.Durations[runCount-1].Round(10*time.Microsecond)
		cost := time.Duration(bundle.MinCostMs+bundle.ComputeInputCostMs(uint32(len(vector.Input)))) * time.Millisecond
		excess = max(excess, median-cost)
		rows.addRow(vector.InputFile, vector.Parameters, len(vector.Input), runCount, len(differing), median, longest, cost)
	}
	out.printTable(rows)
	out.printf("start %s, peak memory %d of %d MiB", trial.StartDuration.Round(time.Millisecond), trial.PeakResidentBytes>>20, bundle.MemoryMiB)
	if excess > 0 {
		out.logf("warning: a median exceeds the declared cost; cost_ms = %d would suffice on this machine", int64(bundle.MinCostMs)+excess.Milliseconds()+1)
	}
	if len(failures) == 0 {
		out.printf("passed")
	}
	return errors.Join(failures...)
}

func describeDifference(vector userkernel.Vector, outputs []string) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(outputs)))
	cause := "every run gave the same output, but not that of kernel.toml"
	if len(distinct) > 1 {
		cause = fmt.Sprintf("the kernel is not deterministic: %d runs gave %d distinct outputs", len(outputs), len(distinct))
	}
	printed := strings.Join(distinct[:min(len(distinct), maxPrintedOutputs)], "\n  actual:   ")
	return fmt.Errorf("vector %s: %s\n  expected: %s\n  actual:   %s", vector.InputFile, cause, vector.Output, printed)
}
