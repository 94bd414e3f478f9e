// Package kernel runs the built-in kernels: damage-check, plate-read and cold-chain.
//
// Replicas vote on a kernel's output, so it must be a function of the Job alone. Kernels use
// integer arithmetic only, read no clock, and count work units instead of measuring time. Any
// change to an output requires a new Revision. docs/kernels.md is the manual.
package kernel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/record"
)

// Kernel names.
const (
	DamageCheck = "damage-check"
	PlateRead   = "plate-read"
	ColdChain   = "cold-chain"
)

// Version names the interface of the built-in kernels in a request.
const Version = 1

// Revision names their implementation, and is the last key of every output. It changes only
// together with the rules version. A seat refuses a worker with another Revision.
const Revision = 5

// Limits of a job.
const (
	MaxInputBytes     = 16 << 20
	MaxParameterBytes = 256
	MaxOutputBytes    = 1024
	MinCostMs         = 50
	MaxCostMs         = 2000
)

// ErrUnknownKernel reports a kernel name or version that this build does not have.
var ErrUnknownKernel = errors.New("unknown kernel")

// Job is everything that determines an output.
type Job struct {
	Kernel  string
	Version uint16
	CostMs  uint32
	// Parameters is URL query text, such as "min_c=2&max_c=8". Empty selects the defaults.
	Parameters string
	// Input is never modified.
	Input []byte
	// NamedInputs divides Input. Only a user's kernel gets any.
	NamedInputs record.NamedInputs
}

// Runner runs jobs. Implementations are safe for concurrent use.
type Runner interface {
	// Run returns the job's output. A rejection of the input is an output with an "error" key.
	// An error means that there is no output to vote for. Run should call work.Yield every few milliseconds.
	Run(ctx context.Context, job Job) ([]byte, error)
}

// Builtin runs the built-in kernels on the calling goroutine.
type Builtin struct{}

// Run returns a compact JSON object of at most MaxOutputBytes. Its error is either that of ctx or
// wraps ErrUnknownKernel.
func (Builtin) Run(ctx context.Context, job Job) ([]byte, error) {
	prepare, isKnown := preparers[job.Kernel]
	if !isKnown || job.Version != Version {
		return nil, fmt.Errorf("%w: %q version %d", ErrUnknownKernel, job.Kernel, job.Version)
	}
	return encodeOutput(runJob(ctx, prepare, job))
}

// encodeOutput returns the JSON object of a run's result or rejection, with Revision added.
func encodeOutput(result any, runError error) ([]byte, error) {
	if rejection, isRejection := errors.AsType[*work.Rejection](runError); isRejection {
		result = rejection
	} else if runError != nil {
		return nil, runError
	}
	object, err := json.Marshal(result)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(object[:len(object)-1], `,"revision":%d}`, Revision), nil
}

// EstimateCostMs returns a cost in [MinCostMs, MaxCostMs] that suffices for input, if any does.
// It reads the input's structure without decoding it. For an unknown kernel, or an input that is
// rejected before decoding, it returns MinCostMs.
func EstimateCostMs(kernel string, input []byte) uint32 {
	prepare, isKnown := preparers[kernel]
	if !isKnown || checkInputSize(input) != nil {
		return MinCostMs
	}
	prepared, err := prepare(input, "")
	if err != nil {
		return MinCostMs
	}
	return uint32(min(prepared.computeCostMs(), MaxCostMs))
}

func runJob(ctx context.Context, prepare preparer, job Job) (any, error) {
	if err := checkInputSize(job.Input); err != nil {
		return nil, err
	}
	if job.CostMs > MaxCostMs {
		return nil, work.Rejectf(work.CodeInvalidParameters, "cost of %d ms exceeds the limit of %d ms", job.CostMs, MaxCostMs)
	}
	prepared, err := prepare(job.Input, job.Parameters)
	if err != nil {
		return nil, err
	}
	requiredCostMs := prepared.computeCostMs()
	if requiredCostMs > MaxCostMs {
		return nil, work.Rejectf(work.CodeInputTooLarge, "input needs a cost of %d ms; the limit is %d ms", requiredCostMs, MaxCostMs)
	}
	if requiredCostMs > int64(job.CostMs) {
		return nil, &work.Rejection{
			Code: work.CodeInsufficientCost, RequiredCostMs: requiredCostMs,
			Message: fmt.Sprintf("input needs a cost of %d ms; the job has %d ms", requiredCostMs, job.CostMs),
		}
	}
	return prepared.run(ctx, work.NewMeter(job.CostMs))
}

func checkInputSize(input []byte) error {
	if len(input) == 0 {
		return work.Rejectf(work.CodeInvalidInput, "input is empty")
	}
	if len(input) > MaxInputBytes {
		return work.Rejectf(work.CodeInputTooLarge, "input has %d bytes; the limit is %d", len(input), MaxInputBytes)
	}
	return nil
}
