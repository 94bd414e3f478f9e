package userkernel

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/userkernel/cpuclass"
	"github.com/kaldmark-port/tallyport/record"
)

// maxComparisonProcesses bounds the memory of a comparison on a machine with many cores.
const maxComparisonProcesses = 8

// ErrUnsupportedClass is the error for a baseline class on which the kernel exits during its vectors.
var ErrUnsupportedClass = errors.New("this class is not compared, since the kernel exits during its vectors when it is emulated")

// Comparison holds a kernel's outputs on this machine, against which it checks those of emulated CPU classes.
type Comparison struct {
	// Emulations has the classes that this machine can emulate, of each architecture for which the kernel has a program.
	Emulations []cpuclass.Emulation
	bundle     *Bundle
	host       config.KernelHost
	// cases starts with the vectors. outputs has the same order.
	cases   []comparisonCase
	outputs []string
	// classNames has the classes that gave outputs.
	classNames []string
}

type comparisonCase struct {
	path, parameters string
	inputDigest      record.Digest
}

// BeginComparison runs the vectors on this machine, and each file in inputDirectory with each of their parameters.
// inputDirectory may be empty.
func BeginComparison(ctx context.Context, bundle *Bundle, host config.KernelHost, inputDirectory string) (c *Comparison, err error) {
	c = &Comparison{bundle: bundle, host: host, classNames: []string{cpuclass.DetectHost().Name}}
	for _, architecture := range bundle.listArchitectures() {
		emulations, err := cpuclass.ListEmulations(architecture)
		if err != nil {
			return nil, err
		}
		c.Emulations = append(c.Emulations, emulations...)
	}
	if err := c.addCases(inputDirectory); err != nil {
		return nil, err
	}
	pool := NewPool(bundle, host)
	defer pool.Close()
	c.outputs, err = runCases(ctx, pool, c.cases)
	return c, err
}

// listArchitectures returns this machine's, and each other one for which the directory has a program of its own.
func (b *Bundle) listArchitectures() []string {
	architectures := []string{runtime.GOARCH}
	for _, class := range cpuclass.All {
		_, err := os.Stat(filepath.Join(b.Directory, b.expandCommand(class.Architecture)[0]))
		if err == nil && strings.Contains(b.command[0], architectureVariable) && !slices.Contains(architectures, class.Architecture) {
			architectures = append(architectures, class.Architecture)
		}
	}
	return architectures
}

func (c *Comparison) addCases(inputDirectory string) error {
	var parameterSets []string
	for _, vector := range c.bundle.KnownAnswers {
		c.cases = append(c.cases, comparisonCase{filepath.Join(c.bundle.Directory, vector.InputFile), vector.Parameters, sha256.Sum256(vector.Input)})
		if !slices.Contains(parameterSets, vector.Parameters) {
			parameterSets = append(parameterSets, vector.Parameters)
		}
	}
	if inputDirectory == "" {
		return nil
	}
	paths, err := c.bundle.listJobInputs(inputDirectory)
	if err != nil {
		return err
	}
	for _, path := range paths {
		input, _, err := c.bundle.readInput(path)
		if err != nil {
			return err
		}
		for _, parameters := range parameterSets {
			c.cases = append(c.cases, comparisonCase{path, parameters, sha256.Sum256(input)})
		}
	}
	return nil
}

func runCases(ctx context.Context, pool *Pool, cases []comparisonCase) ([]string, error) {
	outputs := make([]string, len(cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxComparisonProcesses))
	for index, next := range cases {
		group.Go(func() error {
			input, named, err := pool.bundle.readInput(next.path)
			if err != nil {
				return err
			}
			output, err := pool.Run(ctx, &pool.bundle.Kernel, next.parameters, input, named...)
			if err != nil {
				return fmt.Errorf("%s: %w", next, err)
			}
			outputs[index] = string(output)
			return nil
		})
	}
	return outputs, group.Wait()
}

func (c comparisonCase) String() string {
	if c.parameters == "" {
		return c.path
	}
	return fmt.Sprintf("%s with parameters %q", c.path, c.parameters)
}

// GetCaseCount returns the number of outputs that each class must reproduce.
func (c *Comparison) GetCaseCount() int { return len(c.cases) }

// CompareClass returns an error unless every output under emulation is that of this machine.
func (c *Comparison) CompareClass(ctx context.Context, emulation cpuclass.Emulation) error {
	class, pool := emulation.Class, NewPool(c.bundle, c.host)
	defer pool.Close()
	pool.spec.Command, pool.spec.Emulator, pool.spec.IsForeign = c.bundle.expandCommand(class.Architecture), emulation.Command, class.Architecture != runtime.GOARCH
	outputs, err := runCases(ctx, pool, c.cases)
	if class.IsBaseline && GetFaultStatus(err) == record.StatusKernelCrashed && GetFaultStatus(pool.checkVectors(ctx)) == record.StatusKernelCrashed {
		return fmt.Errorf("%s: %w: %w", class.Name, ErrUnsupportedClass, err)
	} else if err != nil {
		return fmt.Errorf("on an emulated %s CPU: %w", class.Name, err)
	}
	var differing []int
	for index, output := range outputs {
		if output != c.outputs[index] {
			differing = append(differing, index)
		}
	}
	if len(differing) > 0 {
		first := differing[0]
		return fmt.Errorf("%d of %d outputs differ on an emulated %s CPU, so one input could be certified with two outputs. The first is for %s\n  this machine: %s\n  emulated:     %s",
			len(differing), len(outputs), class.Name, c.cases[first], c.outputs[first], outputs[first])
	}
	c.classNames = append(c.classNames, class.Name)
	return nil
}

// countAcceptedInputs counts the distinct inputs with an output that is no rejection.
func (c *Comparison) countAcceptedInputs() int {
	accepted := map[record.Digest]bool{}
	for index, output := range c.outputs {
		var fields map[string]json.RawMessage
		if json.Unmarshal([]byte(output), &fields) == nil && fields["error"] == nil {
			accepted[c.cases[index].inputDigest] = true
		}
	}
	return len(accepted)
}
