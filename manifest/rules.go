package manifest

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// FindKernel returns the kernel with name and version, or nil.
func (d *Definition) FindKernel(name string, version uint16) *Kernel {
	for index := range d.Kernels {
		if kernel := &d.Kernels[index]; kernel.Name == name && kernel.Version == version {
			return kernel
		}
	}
	return nil
}

// ComputeCostMs returns the slot time of one run of request. An error says why the request cannot
// run; the scheduler ends such a request with record.StatusInvalidRequest.
func (m *Manifest) ComputeCostMs(request *record.Request) (uint32, error) {
	kernel := m.FindKernel(request.Kernel, request.KernelVersion)
	switch {
	case kernel == nil:
		return 0, fmt.Errorf("kernel %q version %d is not in the manifest", request.Kernel, request.KernelVersion)
	case request.InputBytes > kernel.MaxInputBytes:
		return 0, fmt.Errorf("input has %d bytes, above the limit of %d for kernel %s", request.InputBytes, kernel.MaxInputBytes, kernel.Name)
	case request.NamedInputs.GetCount() > int(kernel.MaxNamedInputs):
		return 0, fmt.Errorf("job has %d named inputs, above the limit of %d for kernel %s", request.NamedInputs.GetCount(), kernel.MaxNamedInputs, kernel.Name)
	case request.CostMs < kernel.MinCostMs || request.CostMs > kernel.MaxCostMs:
		return 0, fmt.Errorf("cost is %d ms, outside the range %d to %d ms of kernel %s", request.CostMs, kernel.MinCostMs, kernel.MaxCostMs, kernel.Name)
	}
	return request.CostMs + kernel.ComputeInputCostMs(request.InputBytes), nil
}

// ComputeInputCostMs returns the slot time that an input of inputBytes adds to a request's cost.
func (k *Kernel) ComputeInputCostMs(inputBytes uint32) uint32 {
	return uint32(uint64(inputBytes) * uint64(k.InputCostMsPerMiB) >> 20)
}

// ValidateWorkerAddress requires a canonical IP address and port inside the owner's worker
// networks, so that no owner can point other machines at arbitrary hosts.
func (o *Owner) ValidateWorkerAddress(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || parsed.String() != address || parsed.Port() == 0 || parsed.Addr().IsUnspecified() || parsed.Addr().Is4In6() {
		return fmt.Errorf("worker address %q must be a canonical IP address and port, such as 192.0.2.7:7100", address)
	}
	if !slices.ContainsFunc(o.WorkerNetworks, func(network netip.Prefix) bool { return network.Contains(parsed.Addr()) }) {
		return fmt.Errorf("worker address %s is outside the worker networks %v of owner %s", address, o.WorkerNetworks, o.Name)
	}
	return nil
}
