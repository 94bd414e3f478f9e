package workload

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/manifest"
)

// Compute says what a worker does with a job. It implements pflag.Value.
type Compute string

const (
	// ComputeCPU runs the real kernels.
	ComputeCPU Compute = "cpu"
	// ComputeTimed holds a slot for the job's cost, and outputs a hash of the input.
	ComputeTimed Compute = "timed"
)

// timedConsortiumName marks a manifest whose workers use ComputeTimed. The name is part of the
// consortium ID, so a timed certificate never passes for a real one.
const timedConsortiumName = "lab-timed"

// String implements pflag.Value.
func (c *Compute) String() string { return string(*c) }

// Type implements pflag.Value.
func (*Compute) Type() string { return "timed|cpu" }

// Set implements pflag.Value.
func (c *Compute) Set(text string) error {
	if *c = Compute(text); *c != ComputeCPU && *c != ComputeTimed {
		return fmt.Errorf("expected %s or %s", ComputeTimed, ComputeCPU)
	}
	return nil
}

// EditManifest adapts a new consortium to a lab run with costs up to maxCostMs.
func (c Compute) EditManifest(definition *manifest.Definition, maxCostMs uint32) {
	for index := range definition.Owners {
		definition.Owners[index].MaxDevices = maxDeviceCount
	}
	if definition.Name = "lab-cpu"; c == ComputeTimed {
		definition.Name = timedConsortiumName
		for index := range definition.Kernels {
			edited := &definition.Kernels[index]
			edited.MinCostMs, edited.MaxCostMs = 0, max(edited.MaxCostMs, maxCostMs)
		}
	}
}

// GetCompute returns what the workers of m's consortium do.
func GetCompute(m *manifest.Manifest) Compute {
	if m.Name == timedConsortiumName {
		return ComputeTimed
	}
	return ComputeCPU
}

// ComputeTimedOutput returns the output of a timed run: the first 16 bytes of the input's SHA-256.
func ComputeTimedOutput(input []byte) []byte {
	digest := sha256.Sum256(input)
	return append(hex.AppendEncode(append(make([]byte, 0, 48), `{"hash":"`...), digest[:16]), `"}`...)
}

// inputStrideBytes separates the starts of consecutive rows' inputs in Inputs.randomBytes.
const inputStrideBytes = 8

// Inputs makes up the inputs of a trace. It is safe for concurrent use.
type Inputs struct {
	trace   *Trace
	compute Compute
	// Each timed input is another window of randomBytes, so it costs no allocation and no copy.
	randomBytes []byte
}

// NewInputs returns the inputs of trace.
func NewInputs(trace *Trace, compute Compute) *Inputs {
	var maxInputBytes uint32
	for index := range trace.Rows {
		maxInputBytes = max(maxInputBytes, trace.Rows[index].InputBytes)
	}
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], trace.Checksum)
	inputs := &Inputs{trace, compute, make([]byte, len(trace.Rows)*inputStrideBytes+int(maxInputBytes))}
	_, _ = rand.NewChaCha8(seed).Read(inputs.randomBytes) // It never fails.
	return inputs
}

// GetInput returns the input of a row, which the caller must not modify. A real kernel gets a valid
// file, or random bytes, which it rejects, if the size is below sample.MinGeneratedBytes.
func (i *Inputs) GetInput(rowIndex int) []byte {
	row := &i.trace.Rows[rowIndex]
	window := i.randomBytes[rowIndex*inputStrideBytes:][:row.InputBytes:row.InputBytes]
	if i.GetAllocatedBytes(rowIndex) == 0 {
		return window
	}
	return sample.Generate(row.GetKernel(), binary.BigEndian.Uint64(window), len(window))
}

// GetAllocatedBytes returns the size of a row's input if GetInput allocates it, and otherwise 0.
func (i *Inputs) GetAllocatedBytes(rowIndex int) int64 {
	if inputBytes := i.trace.Rows[rowIndex].InputBytes; i.compute != ComputeTimed && inputBytes >= sample.MinGeneratedBytes {
		return int64(inputBytes)
	}
	return 0
}

// ComputeOutput returns the output that a row's certificate must have.
func (i *Inputs) ComputeOutput(ctx context.Context, rowIndex int) ([]byte, error) {
	row, input := &i.trace.Rows[rowIndex], i.GetInput(rowIndex)
	if i.compute == ComputeTimed {
		return ComputeTimedOutput(input), nil
	}
	return kernel.Builtin{}.Run(ctx, kernel.Job{Kernel: row.GetKernel(), Version: kernel.Version, CostMs: row.GetCostMs(), Input: input})
}
