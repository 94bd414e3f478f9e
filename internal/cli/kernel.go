package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	return newGroup("kernel", "Test, release, list and roll back kernels of your own",
		newKernelTestCommand(), newKernelPackCommand(), newKernelInstallCommand(), newKernelListCommand(), newKernelRollbackCommand(), newKernelUninstallCommand())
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

type kernelTestOptions struct {
	host           config.KernelHost
	roundCount     int
	inputDirectory string
	shouldRecord   bool
}

func newKernelTestCommand() *cobra.Command {
	var options kernelTestOptions
	command := newCommand("test DIR", "Run a kernel repeatedly and on other CPU classes, and report differing outputs and its cost", cobra.ExactArgs(1),
		func(ctx context.Context, out *console, arguments []string) error {
			return options.testKernel(ctx, out, arguments[0])
		})
	command.Long = `Run the kernel in DIR on the vectors of DIR/kernel.toml, in the sandbox and with the limits of a worker.
Then run the vectors and the files of --inputs on other CPU classes, which qemu-user emulates.

The exit code is 1 if a run fails or an output differs. A median above the declared cost is a warning.
Only --record changes DIR. docs/writing-a-kernel.md describes the protocol and kernel.toml.`
	flags := command.Flags()
	flags.IntVar(&options.roundCount, "rounds", 5, fmt.Sprintf("runs of each vector in each of %d processes", userkernel.TrialProcessCount))
	flags.StringArrayVar(&options.host.AllowedPaths, "allow-path", nil, "a `PATH` that the kernel may read, as in a worker's kernel_allowed_paths; repeatable")
	flags.StringVar(&options.inputDirectory, "inputs", "", "also compare the CPU classes on every file in `DIR`, which should be real inputs")
	flags.BoolVar(&options.shouldRecord, "record", false, "store the comparison in the kernel's directory, which changes its digest; a manifest pins no kernel without it")
	return command
}

func (o *kernelTestOptions) validate() (err error) {
	if o.roundCount <= 0 {
		return newUsageError("--rounds must be positive, got %d", o.roundCount)
	} else if o.shouldRecord && o.inputDirectory == "" {
		return newUsageError("--record needs --inputs, a directory of at least %d real inputs", userkernel.MinComparedInputs)
	}
	for index, path := range o.host.AllowedPaths {
		if _, err := os.Stat(path); err != nil {
			return newUsageError("--allow-path: %v", err)
		}
		if o.host.AllowedPaths[index], err = filepath.Abs(path); err != nil {
			return err
		}
	}
	return nil
}

func (o *kernelTestOptions) testKernel(ctx context.Context, out *console, directory string) error {
	if err := o.validate(); err != nil {
		return err
	}
	bundle, err := userkernel.Load(directory)
	if err != nil {
		return err
	}
	out.printf("kernel %s version %d, digest %s", bundle.Name, bundle.Version, bundle.Digest)
	trial, err := userkernel.RunTrial(ctx, bundle, o.host, o.roundCount)
	if err != nil {
		return err
	}
	if err := reportTrial(out, bundle, trial); err != nil {
		return err
	}
	if err := o.compareCPUClasses(ctx, out, bundle); err != nil {
		return err
	}
	out.printf("passed")
	return nil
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
