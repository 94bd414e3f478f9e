package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Usage compares each owner's work with its contract, and with the work that its devices caused.
type Usage struct {
	Coverage
	// ElapsedMs is the log time between consecutive entries that were read.
	ElapsedMs uint64                        `json:"elapsed_ms"`
	Owners    [record.OwnerCount]OwnerUsage `json:"owners"`
	// Exchange covers all kernels.
	Exchange
	// Kernels has each kernel with a priced run, by name and version.
	Kernels []KernelExchange `json:"kernels"`

	matrices           map[kernelID]*computeMatrix
	inputCostsMsPerMiB map[string]uint16
	// unpricedKernels holds the keys that inputCostsMsPerMiB lacks.
	unpricedKernels map[string]bool
}

func newUsage(source Source) Usage {
	return Usage{matrices: map[kernelID]*computeMatrix{}, inputCostsMsPerMiB: source.InputCostsMsPerMiB, unpricedKernels: map[string]bool{}}
}

// computeCostMs returns the cost of one run, or 0 for a request that cannot run.
func (u *Usage) computeCostMs(m *manifest.Manifest, assignment *record.Assignment) uint32 {
	request := &assignment.Request
	if len(assignment.Replicas) == 0 || m.Definition.FindKernel(request.Kernel, request.KernelVersion) != nil {
		costMs, _ := m.ComputeCostMs(request)
		return costMs
	}
	key := fmt.Sprintf("%s/%d", request.Kernel, request.KernelVersion)
	inputCost, isPriced := u.inputCostsMsPerMiB[key]
	if !isPriced {
		u.unpricedKernels[key] = true
	}
	return request.CostMs + (&manifest.Kernel{InputCostMsPerMiB: inputCost}).ComputeInputCostMs(request.InputBytes)
}

// OwnerUsage is what one owner submitted and delivered. Costs are slot time by the manifest's formula.
type OwnerUsage struct {
	Name string `json:"name"`

	// JobsSubmitted, JobsCertified and JobsFailed count the jobs of the owner's devices.
	JobsSubmitted uint64 `json:"jobs_submitted"`
	JobsCertified uint64 `json:"jobs_certified"`
	JobsFailed    uint64 `json:"jobs_failed"`
	// SubmittedCostMs is the cost of one run of each submitted job.
	SubmittedCostMs uint64 `json:"submitted_cost_ms"`

	// CountedRuns counts the votes of the owner's workers on which certified outcomes rest.
	CountedRuns   uint64 `json:"counted_runs"`
	CountedCostMs uint64 `json:"counted_cost_ms"`
	// UnpricedRuns are the counted runs that CountedCostMs omits, because their request was not read.
	UnpricedRuns uint64 `json:"unpriced_runs"`

	// ContractedSlots is the contract at the last height.
	ContractedSlots uint32 `json:"contracted_slots"`
	// ContractedCostMs sums the contracted slots over the elapsed log time.
	ContractedCostMs uint64 `json:"contracted_cost_ms"`
	// Utilization is CountedCostMs over ContractedCostMs, or 0 if no time elapsed.
	Utilization float64 `json:"utilization"`
}

// ComputeUsage verifies the source as Verify does and sums its work. A violation is an error,
// because the figures of an invalid ledger prove nothing.
func ComputeUsage(ctx context.Context, source Source) (*Usage, error) {
	a, err := runAudit(ctx, source)
	if err != nil {
		return nil, err
	}
	if a.report.ViolationCount > 0 {
		return nil, fmt.Errorf("%s has %d violations; the first is at %s", source.Directory, a.report.ViolationCount, a.report.Violations[0])
	}
	usage := a.usage
	usage.Coverage = a.report.Coverage
	for _, key := range slices.Sorted(maps.Keys(usage.unpricedKernels)) {
		usage.Notes = append(usage.Notes, fmt.Sprintf("The costs of kernel %s omit its input_cost_ms_per_mib, which the ledger does not hold. Give that as --input-cost %[1]s=MS.", key))
	}
	last := source.Manifest.FindEpoch(a.previous.Epoch)
	for index, contract := range last.Owners {
		if joined := last.FindEpoch(last.GetJoinEpoch(record.Owner(index))); joined.Epoch > a.firstEpoch {
			return nil, fmt.Errorf("%s replaced another owner after height %d; compute the usage up to that height and above it separately", contract.Name, joined.GetBaseHeight())
		}
		owner := &usage.Owners[index]
		owner.Name, owner.ContractedSlots = contract.Name, contract.ContractedSlots
		if owner.ContractedCostMs > 0 {
			owner.Utilization = float64(owner.CountedCostMs) / float64(owner.ContractedCostMs)
		}
	}
	usage.setExchanges(last)
	return &usage, nil
}

func (u *Usage) addElapsedTime(m *manifest.Manifest, elapsedMs uint64) {
	u.ElapsedMs += elapsedMs
	for index := range u.Owners {
		u.Owners[index].ContractedCostMs += uint64(m.Owners[index].ContractedSlots) * elapsedMs
	}
}

func (u *Usage) addSubmission(job *trackedJob) {
	deviceOwner := &u.Owners[job.id.Device.Owner]
	deviceOwner.JobsSubmitted++
	deviceOwner.SubmittedCostMs += uint64(job.costMs)
}

// addOutcome counts outcome. job is nil if its assignment was not read.
func (u *Usage) addOutcome(outcome *record.Outcome, job *trackedJob) {
	deviceOwner := &u.Owners[outcome.JobID.Device.Owner]
	if outcome.Status != record.StatusCertified {
		deviceOwner.JobsFailed++
		return
	}
	deviceOwner.JobsCertified++
	for _, reference := range outcome.Votes {
		workerOwner := &u.Owners[reference.Worker.Owner]
		if workerOwner.CountedRuns++; job == nil {
			workerOwner.UnpricedRuns++
		} else {
			workerOwner.CountedCostMs += uint64(job.costMs)
			u.addPricedRun(job, reference.Worker.Owner)
		}
	}
}
