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

// ValueError reports one invalid value of a definition.
type ValueError struct {
	// Key locates the value in a manifest file, as in "owners.2.share".
	Key string
	Err error
}

func (e *ValueError) Error() string { return e.Err.Error() }

// Unwrap returns the cause.
func (e *ValueError) Unwrap() error { return e.Err }

func newValueError(key, format string, arguments ...any) error {
	return &ValueError{key, fmt.Errorf(format, arguments...)}
}

func (d *Definition) newOwnerError(index int, key, format string, arguments ...any) error {
	return newValueError(fmt.Sprintf("owners.%d.%s", index, key), "owner %s: %w", d.Owners[index].Name, fmt.Errorf(format, arguments...))
}

func (d *Definition) validate() error {
	if err := codec.Validate(d); err != nil {
		return err
	}
	switch {
	case d.GCDepthRounds < minGCDepthRounds || d.GCDepthRounds > maxGCDepthRounds:
		return newValueError("gc_depth_rounds", "GC depth is %d rounds, outside the range %d to %d", d.GCDepthRounds, minGCDepthRounds, maxGCDepthRounds)
	case d.LeadersPerRound < 1 || d.LeadersPerRound > record.OwnerCount:
		return newValueError("leaders_per_round", "leaders per round is %d, outside the range 1 to %d", d.LeadersPerRound, record.OwnerCount)
	case d.SnapshotIntervalMs < minSnapshotIntervalMs:
		return newValueError("snapshot_interval_ms", "snapshot interval is %d ms, below the minimum of %d", d.SnapshotIntervalMs, minSnapshotIntervalMs)
	}
	return errors.Join(d.validateOwners(), d.validateKernels())
}

func (d *Definition) validateOwners() error {
	names := map[string]bool{}
	keys := map[record.PublicKey]bool{}
	for index, owner := range d.Owners {
		if names[owner.Name] {
			return newValueError(fmt.Sprintf("owners.%d.name", index), "owner name %s appears twice", owner.Name)
		}
		names[owner.Name] = true
		for keyIndex, key := range owner.ListKeys() {
			if keys[key] {
				return d.newOwnerError(index, []string{"root_key", "seat_signing_key", "seat_tls_key"}[keyIndex], "key %s appears twice in the manifest", key)
			}
			keys[key] = true
		}
		if err := signature.ValidateKey(owner.SeatTLSKey); err != nil {
			return d.newOwnerError(index, "seat_tls_key", "seat TLS key: %w", err)
		}
		if _, _, err := net.SplitHostPort(owner.SeatAddress); err != nil {
			return d.newOwnerError(index, "seat_address", "seat address %q must be host:port", owner.SeatAddress)
		}
		if owner.ContractedSlots == 0 || owner.ContractedSlots > maxContractedSlots {
			return d.newOwnerError(index, "contracted_slots", "contracted slots is %d, outside the range 1 to %d", owner.ContractedSlots, maxContractedSlots)
		}
		if owner.Share > maxContractedSlots {
			return d.newOwnerError(index, "share", "share is %d, above the limit of %d", owner.Share, maxContractedSlots)
		}
		if len(owner.WorkerNetworks) == 0 {
			return d.newOwnerError(index, "worker_networks", "at least one worker network is required")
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
			return newValueError(fmt.Sprintf("kernels.%d.version", index), "kernel %s version %d appears twice", kernel.Name, kernel.Version)
		}
		if invalid, ok := errors.AsType[*ValueError](kernel.Validate()); ok {
			return newValueError(fmt.Sprintf("kernels.%d.%s", index, invalid.Key), "kernel %s: %w", kernel.Name, invalid.Err)
		}
	}
	return nil
}

// Validate checks the kernel's costs and limits. The error is a *ValueError.
func (k *Kernel) Validate() error {
	switch {
	case k.MinCostMs > k.MaxCostMs || k.MaxCostMs > maxCostMs:
		return newValueError("max_cost_ms", "cost range is %d to %d ms, but must be ascending and end at or below %d", k.MinCostMs, k.MaxCostMs, maxCostMs)
	case k.IsUserKernel() != (k.MemoryMiB > 0) || k.IsUserKernel() != (len(k.Vectors) > 0):
		return newValueError("digest", "digest, memory_mib and vectors must be set together")
	case len(k.Vectors) > MaxKernelVectors:
		return newValueError("vectors", "vector count is %d, above the limit of %d", len(k.Vectors), MaxKernelVectors)
	case k.hasJobLimits() && !k.IsUserKernel():
		return newValueError("digest", "only a user's kernel has max_output_bytes or max_named_inputs")
	case k.MaxOutputBytes != 0 && (k.MaxOutputBytes <= record.MaxOutputBytes || k.MaxOutputBytes > record.MaxDeclaredOutputBytes):
		return newValueError("max_output_bytes", "output limit is %d bytes, outside the range %d to %d", k.MaxOutputBytes, record.MaxOutputBytes+1, record.MaxDeclaredOutputBytes)
	case k.MaxNamedInputs > record.MaxNamedInputs:
		return newValueError("max_named_inputs", "named input count is %d, above the limit of %d", k.MaxNamedInputs, record.MaxNamedInputs)
	}
	return nil
}
