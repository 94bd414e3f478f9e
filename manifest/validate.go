package manifest

import (
	"errors"
	"fmt"
	"net"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	minGCDepthRounds      = 16
	maxGCDepthRounds      = 100_000
	minSnapshotIntervalMs = 100
	maxContractedSlots    = 1 << 20
	// maxCostMs leaves time within a job's deadline for a second run.
	maxCostMs = 10_000
)

func (d *Definition) validate() error {
	if err := codec.Validate(d); err != nil {
		return err
	}
	switch {
	case d.GCDepthRounds < minGCDepthRounds || d.GCDepthRounds > maxGCDepthRounds:
		return fmt.Errorf("GC depth is %d rounds, outside the range %d to %d", d.GCDepthRounds, minGCDepthRounds, maxGCDepthRounds)
	case d.LeadersPerRound < 1 || d.LeadersPerRound > record.OwnerCount:
		return fmt.Errorf("leaders per round is %d, outside the range 1 to %d", d.LeadersPerRound, record.OwnerCount)
	case d.SnapshotIntervalMs < minSnapshotIntervalMs:
		return fmt.Errorf("snapshot interval is %d ms, below the minimum of %d", d.SnapshotIntervalMs, minSnapshotIntervalMs)
	}
	return errors.Join(d.validateOwners(), d.validateKernels())
}

func (d *Definition) validateOwners() error {
	names := map[string]bool{}
	keys := map[record.PublicKey]bool{}
	for _, owner := range d.Owners {
		if names[owner.Name] {
			return fmt.Errorf("owner name %s appears twice", owner.Name)
		}
		names[owner.Name] = true
		for _, key := range owner.ListKeys() {
			if keys[key] {
				return fmt.Errorf("owner %s: key %s appears twice in the manifest", owner.Name, key)
			}
			keys[key] = true
		}
		if _, err := signature.NewStrictKey(owner.SeatTLSKey); err != nil {
			return fmt.Errorf("owner %s: seat TLS key: %w", owner.Name, err)
		}
		if _, _, err := net.SplitHostPort(owner.SeatAddress); err != nil {
			return fmt.Errorf("owner %s: seat address %q must be host:port", owner.Name, owner.SeatAddress)
		}
		if owner.ContractedSlots == 0 || owner.ContractedSlots > maxContractedSlots {
			return fmt.Errorf("owner %s: contracted slots is %d, outside the range 1 to %d", owner.Name, owner.ContractedSlots, maxContractedSlots)
		}
		if owner.Share > maxContractedSlots {
			return fmt.Errorf("owner %s: share is %d, above the limit of %d", owner.Name, owner.Share, maxContractedSlots)
		}
		if len(owner.WorkerNetworks) == 0 {
			return fmt.Errorf("owner %s: at least one worker network is required", owner.Name)
		}
	}
	return nil
}

func (d *Definition) validateKernels() error {
	if len(d.Kernels) == 0 {
		return errors.New("at least one kernel is required")
	}
	for index, kernel := range d.Kernels {
		if d.FindKernel(kernel.Name, kernel.Version) != &d.Kernels[index] {
			return fmt.Errorf("kernel %s version %d appears twice", kernel.Name, kernel.Version)
		}
		if err := kernel.Validate(); err != nil {
			return fmt.Errorf("kernel %s: %w", kernel.Name, err)
		}
	}
	return nil
}

// Validate checks the kernel's costs and limits.
func (k *Kernel) Validate() error {
	switch {
	case k.MinCostMs > k.MaxCostMs || k.MaxCostMs > maxCostMs:
		return fmt.Errorf("cost range is %d to %d ms, but must be ascending and end at or below %d", k.MinCostMs, k.MaxCostMs, maxCostMs)
	case k.IsUserKernel() != (k.MemoryMiB > 0) || k.IsUserKernel() != (len(k.Vectors) > 0):
		return errors.New("digest, memory_mib and vectors must be set together")
	case len(k.Vectors) > maxKernelVectors:
		return fmt.Errorf("vector count is %d, above the limit of %d", len(k.Vectors), maxKernelVectors)
	}
	return nil
}
