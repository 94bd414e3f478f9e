// Package scenario defines the full-size fault scenarios and the hard cases, and judges a report by each one's
// expectations. docs/scenarios.md lists them.
//
// A scenario is a function of its name: the same name always gives the same trace and faults. A hard case also has a seed.
package scenario

import (
	"errors"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// WorkerCount is the size of every scenario's fleet.
	WorkerCount = 70
	// normalLoad is the fraction of the fleet's slots that the trace keeps busy outside a surge.
	normalLoad = 0.6
	// defaultSlots lets a whole scenario run on 8 cores.
	defaultSlots    = 16
	defaultDuration = 60 * time.Second
)

// Scenario is one trace, its faults, and what the report must show.
type Scenario struct {
	Name string
	// Slots is the number of slots of each worker.
	Slots  int
	Faults []faults.Fault

	profile  string
	duration time.Duration
	surge    workload.Surge
	// expectations apply besides those that all scenarios share.
	expectations []expectation
}

func newScenario(name string, list []faults.Fault, expectations ...expectation) Scenario {
	return Scenario{Name: name, Slots: defaultSlots, Faults: list, profile: "peak", duration: defaultDuration, expectations: expectations}
}

// List returns all scenarios.
func List() []Scenario {
	return slices.Concat(listOverloads(), listQuorumLosses(), listDiskLosses(), listSeatFaults(), listAttacks(), listAvailabilityAttacks(), []Scenario{newScenario("fault-free", nil)})
}

// computeCapacity returns the jobs per second that fill every slot.
func computeCapacity(slotCount int) float64 {
	return float64(WorkerCount*slotCount) / record.VoteQuorum / workload.MeanCost.Seconds()
}

// WriteFiles writes trace.csv and faults.json into directory, and returns their paths.
func (s *Scenario) WriteFiles(directory string) (tracePath, faultsPath string, err error) {
	tracePath, faultsPath = filepath.Join(directory, traceFileName), filepath.Join(directory, faultsFileName)
	spec := workload.Spec{
		Profile: s.profile, RatePerSecond: normalLoad * computeCapacity(s.Slots), Duration: s.duration,
		Seed: uint64(crc32.ChecksumIEEE([]byte(s.Name))), Surge: s.surge,
	}
	err = history.WriteFile(tracePath, func(file io.Writer) error {
		_, err := workload.WriteTrace(file, spec)
		return err
	})
	return tracePath, faultsPath, errors.Join(err, history.WriteJSON(faultsPath, append([]faults.Fault{}, s.Faults...)))
}

// Judge returns an error for each expectation that report misses.
func (s *Scenario) Judge(report *check.Report) (misses []error) {
	if err := s.expectFullSize(report); err != nil {
		return []error{err}
	}
	for _, expect := range append([]expectation{expectNoViolation, s.expectAllCertified, s.expectFaultEffects}, s.expectations...) {
		if err := expect(report); err != nil {
			misses = append(misses, err)
		}
	}
	return misses
}
