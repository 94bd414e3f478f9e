package check

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	roleSeat, roleWorker, roleLoad = "seat", "worker", "load"
	// maxCostError is how far a real kernel's mean CPU time may be from its cost.
	maxCostError = 0.1
)

var roles = []string{roleSeat, roleWorker, roleLoad}

// runKey names one owner's run of a job.
type runKey struct {
	device   string
	sequence uint64
	owner    record.Owner
}

// computeRatio returns nil for a zero denominator.
func computeRatio(numerator, denominator float64) *float64 {
	if denominator == 0 {
		return nil
	}
	return new(numerator / denominator)
}

func (c *checker) measureNodes() {
	r := &c.report
	r.FaultCounts, r.CPUSeconds, r.PeakRSSBytes, r.Seats = map[string]uint64{}, map[string]float64{}, map[string]uint64{}, []SeatUsage{}
	for _, fault := range c.Faults {
		r.FaultCounts[cmp.Or(string(fault.Behavior), string(fault.Action))] = 0
	}
	for _, load := range c.Loads {
		c.addLoadUsage(load)
	}
	c.initializeWorkerOwners()
	sums, runs, nodeCount := map[string]float64{}, map[runKey]time.Duration{}, 0
	for _, host := range c.Hosts {
		for _, measured := range host.Nodes {
			for name, value := range measured.Counters {
				if fault, isFault := strings.CutPrefix(name, counters.FaultPrefix); isFault {
					r.FaultCounts[fault] += value
				}
				sums[name] += float64(value)
			}
			if target := new(faults.Target); target.UnmarshalText([]byte(measured.Name)) == nil {
				c.addNodeUsage(*target, &measured, runs)
				nodeCount++
			}
		}
	}
	slices.SortFunc(r.Seats, func(a, b SeatUsage) int { return a.Seat - b.Seat })
	if nodeCount != len(c.Layout.Nodes) {
		c.addNote("The measurements of %d of %d nodes were given, so runs, transfers, CPU time and fault counts are incomplete.", nodeCount, len(c.Layout.Nodes))
		return
	}
	offeredBytes := float64(c.Trace.SumInputBytes())
	r.RunsPerJob, r.TransfersPerJob = computeRatio(sums[history.CounterRuns], float64(r.Certified)), computeRatio(sums[history.CounterInputBytes], offeredBytes)
	var honestRunCount float64
	for owner, isHonest := range c.honest {
		if isHonest {
			honestRunCount += sums[history.CounterOwnerRunsPrefix+strconv.Itoa(owner)]
		}
	}
	r.HonestRunsPerJob = computeRatio(honestRunCount, float64(r.HonestCertified))
	if r.Compute == workload.ComputeCPU {
		c.measureKernels(runs)
	}
}

func (c *checker) addLoadUsage(load *history.Load) {
	r := &c.report
	r.Loads = append(r.Loads, load.Summary)
	r.Loads[len(r.Loads)-1].Shard = load.Shard
	for reason, count := range load.RefusalReasons {
		r.RefusalReasons[reason] += count
	}
	r.CPUSeconds[roleLoad] += load.Summary.CPUSeconds
	r.PeakRSSBytes[roleLoad] = max(r.PeakRSSBytes[roleLoad], load.Summary.PeakRSSBytes)
	if count := load.Summary.ExhaustedDials; count > 0 {
		c.addNote("Shard %d had no file descriptor or port for %d dials, so it may itself have delayed or failed jobs. Use more shards.", load.Shard, count)
	}
}

func (c *checker) addNodeUsage(target faults.Target, measured *history.Node, runs map[runKey]time.Duration) {
	r, role := &c.report, string(target.Kind)
	cpuSeconds, peakRSSBytes := time.Duration(measured.Counters[history.CounterCPUNs]).Seconds(), measured.Counters[history.CounterPeakRSSBytes]
	r.CPUSeconds[role] += cpuSeconds
	r.PeakRSSBytes[role] = max(r.PeakRSSBytes[role], peakRSSBytes)
	for _, run := range measured.Runs {
		runs[runKey{run.Device, run.Sequence, target.Owner}] = run.CPUTime
	}
	if role == roleWorker {
		c.addWorkerUsage(target.Owner, measured)
		return
	}
	usage := SeatUsage{Seat: int(target.Owner), CPUSeconds: cpuSeconds, PeakRSSBytes: peakRSSBytes, Samples: measured.Samples}
	for _, digest := range c.Ledgers {
		if digest.Seat == target.Owner {
			usage.LedgerBytesPerJob = computeRatio(float64(digest.Bytes), float64(digest.JobCount))
		}
	}
	if usage.LedgerBytesPerJob != nil && (r.LedgerBytesPerJob == nil || *usage.LedgerBytesPerJob > *r.LedgerBytesPerJob) {
		r.LedgerBytesPerJob = usage.LedgerBytesPerJob
	}
	r.Seats = append(r.Seats, usage)
}

// measureKernels sums the runs whose votes are in a certificate.
func (c *checker) measureKernels(runs map[runKey]time.Duration) {
	var cpuTime, cost time.Duration
	for index := range c.jobs {
		job := &c.jobs[index]
		id := c.Loads[0].GetJobID(c.Trace, job)
		for owner := range record.Owner(record.OwnerCount) {
			if runTime, found := runs[runKey{id.Device.Name, id.Sequence, owner}]; found && job.IsCertified() && job.Voters>>owner&1 == 1 {
				cpuTime, cost = cpuTime+runTime, cost+c.Trace.Rows[index].Cost
			}
		}
	}
	r := &c.report
	r.KernelCPUShare = computeRatio(cpuTime.Seconds(), r.CPUSeconds[roleSeat]+r.CPUSeconds[roleWorker])
	if r.KernelCPUPerCost = computeRatio(cpuTime.Seconds(), cost.Seconds()); r.KernelCPUPerCost != nil && math.Abs(*r.KernelCPUPerCost-1) > maxCostError {
		c.addNote("The runs averaged %.2f times their cost_ms, more than 10%% off, so kernel_cpu_share is not comparable.", *r.KernelCPUPerCost)
	}
}
