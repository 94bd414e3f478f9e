package phases

import (
	"cmp"
	"slices"

	"github.com/prometheus/procfs"
)

// cpuTimes divides the time of some cores. A sample has seconds since the boot, and a report percentages.
type cpuTimes struct {
	// Computing is user time. Kernel, which is mostly the network's, includes interrupts. Disk is idle time with I/O pending.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Disk      float64 `json:"disk"`
	Stolen    float64 `json:"stolen"`
	Idle      float64 `json:"idle"`
}

// addScaled adds factor times other.
func (c *cpuTimes) addScaled(other cpuTimes, factor float64) {
	c.Computing, c.Kernel, c.Disk = c.Computing+factor*other.Computing, c.Kernel+factor*other.Kernel, c.Disk+factor*other.Disk
	c.Stolen, c.Idle = c.Stolen+factor*other.Stolen, c.Idle+factor*other.Idle
}

// readCPUTimes returns the sum over the cores that this process may use, or nil.
func readCPUTimes() *cpuTimes {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, statErr := files.Stat()
	process, processErr := files.Self()
	status, statusErr := process.NewStatus()
	if cmp.Or(statErr, processErr, statusErr) != nil {
		return nil
	}
	total := new(cpuTimes)
	for index, core := range stat.CPU {
		if len(status.CpusAllowedList) == 0 || slices.Contains(status.CpusAllowedList, uint64(index)) {
			total.addScaled(cpuTimes{core.User + core.Nice, core.System + core.IRQ + core.SoftIRQ, core.Iowait, core.Steal, core.Idle}, 1)
		}
	}
	rounded := total.round(100)
	return &rounded
}

func (c cpuTimes) round(stepsPerUnit float64) cpuTimes {
	for _, value := range [...]*float64{&c.Computing, &c.Kernel, &c.Disk, &c.Stolen, &c.Idle} {
		*value = roundTo(*value, stepsPerUnit)
	}
	return c
}

// computeCPUShares returns the percentages over the sample intervals that overlap firstNs to lastNs.
func computeCPUShares(samples []sample, firstNs, lastNs int64) (shares cpuTimes, found bool) {
	start, _ := slices.BinarySearchFunc(samples, firstNs, func(s sample, timeNs int64) int { return cmp.Compare(s.TimeNs, timeNs) })
	var total cpuTimes
	for index := max(start, 1); index < len(samples) && samples[index-1].TimeNs <= lastNs; index++ {
		// The counters fall at a reboot.
		if before, after := samples[index-1].CPU, samples[index].CPU; before != nil && after != nil && after.Computing >= before.Computing {
			total.addScaled(*after, 1)
			total.addScaled(*before, -1)
		}
	}
	seconds := total.Computing + total.Kernel + total.Disk + total.Stolen + total.Idle
	if seconds < 0.005 {
		return shares, false
	}
	shares.addScaled(total, 100/seconds)
	return shares, true
}
