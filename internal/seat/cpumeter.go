package seat

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	cpuSampleInterval = 100 * time.Millisecond
	// Above maxBusyFraction, endorsements delay the log and the jobs by more than they save (journal/direct-certification.md).
	maxBusyFraction = 0.7
)

// cpuMeter tells whether the seat's machine is short of CPU time. Delays cannot, since a distant or descheduled seat has them too.
type cpuMeter struct {
	isBusy atomic.Bool
	// Only the caller of update uses the fields below.
	sampleTime               time.Time
	busySeconds, idleSeconds float64
}

// update leaves isBusy false on a system without /proc/stat.
func (m *cpuMeter) update(now time.Time) {
	if now.Sub(m.sampleTime) < cpuSampleInterval {
		return
	}
	m.sampleTime = now
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fs.Stat(); err == nil {
			m.addSample(stat.CPUTotal)
		}
	}
}

func (m *cpuMeter) addSample(total procfs.CPUStat) {
	busySeconds, idleSeconds := total.User+total.Nice+total.System+total.IRQ+total.SoftIRQ, total.Idle+total.Iowait
	busy, idle := busySeconds-m.busySeconds, idleSeconds-m.idleSeconds
	m.isBusy.Store(busy > maxBusyFraction*(busy+idle))
	m.busySeconds, m.idleSeconds = busySeconds, idleSeconds
}
