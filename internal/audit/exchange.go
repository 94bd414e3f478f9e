package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Compute sums counted runs whose requests were read.
type Compute struct {
	Runs   uint64 `json:"runs"`
	CostMs uint64 `json:"cost_ms"`
}

func (c *Compute) add(other Compute) {
	c.Runs += other.Runs
	c.CostMs += other.CostMs
}

// Exchange is the compute that owners gave to each other. An owner's runs of its own jobs are both given and used.
type Exchange struct {
	Balances [record.OwnerCount]Balance `json:"balances"`
	// Pairs has each pair with a run, in the order of the worker's and then the device's owner.
	Pairs []Pair `json:"pairs"`
}

// Balance is what an owner's workers ran for anyone, and what any workers ran for its devices.
type Balance struct {
	Owner string  `json:"owner"`
	Given Compute `json:"given"`
	Used  Compute `json:"used"`
}

// Pair is what the workers of WorkerOwner ran for the devices of DeviceOwner.
type Pair struct {
	WorkerOwner string `json:"worker_owner"`
	DeviceOwner string `json:"device_owner"`
	Compute
}

// KernelExchange is the Exchange of one version of a kernel.
type KernelExchange struct {
	Name    string `json:"name"`
	Version uint16 `json:"version"`
	Exchange
}

type kernelID struct {
	name    string
	version uint16
}

// computeMatrix is indexed by the worker's owner, and then by the device's.
type computeMatrix [record.OwnerCount][record.OwnerCount]Compute

// sumExchange adds up matrices, with the owners' names in m.
func sumExchange(m *manifest.Manifest, matrices ...*computeMatrix) Exchange {
	exchange := Exchange{Pairs: []Pair{}}
	for workerOwner := range record.OwnerCount {
		exchange.Balances[workerOwner].Owner = m.Owners[workerOwner].Name
		for deviceOwner := range record.OwnerCount {
			pair := Pair{WorkerOwner: m.Owners[workerOwner].Name, DeviceOwner: m.Owners[deviceOwner].Name}
			for _, matrix := range matrices {
				pair.add(matrix[workerOwner][deviceOwner])
			}
			if pair.Runs > 0 {
				exchange.Balances[workerOwner].Given.add(pair.Compute)
				exchange.Balances[deviceOwner].Used.add(pair.Compute)
				exchange.Pairs = append(exchange.Pairs, pair)
			}
		}
	}
	return exchange
}

func (u *Usage) addPricedRun(job *trackedJob, workerOwner record.Owner) {
	if u.matrices[job.kernel] == nil {
		u.matrices[job.kernel] = new(computeMatrix)
	}
	u.matrices[job.kernel][workerOwner][job.id.Device.Owner].add(Compute{1, uint64(job.costMs)})
}

func (u *Usage) setExchanges(m *manifest.Manifest) {
	u.Exchange, u.Kernels = sumExchange(m, slices.Collect(maps.Values(u.matrices))...), []KernelExchange{}
	for kernel, matrix := range u.matrices {
		u.Kernels = append(u.Kernels, KernelExchange{kernel.name, kernel.version, sumExchange(m, matrix)})
	}
	slices.SortFunc(u.Kernels, func(a, b KernelExchange) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version))
	})
}
