package admission

// queueAllowanceMs is the time beyond its cost in which admission lets a job end.
const queueAllowanceMs = 3000

// Work is an amount of jobs.
type Work struct {
	JobCount int64
	// CostMs is the slot time of one run of each job.
	CostMs int64
	// DemandMicros is the slot time in each second with which those runs would end within queueAllowanceMs beyond their costs.
	DemandMicros int64
	InputBytes   int64
}

// NewWork returns that of one job.
func NewWork(costMs, inputBytes int64) Work {
	return Work{JobCount: 1, CostMs: costMs, DemandMicros: costMs * 1_000_000 / (costMs + queueAllowanceMs), InputBytes: inputBytes}
}

// Add returns w + other.
func (w Work) Add(other Work) Work {
	return Work{w.JobCount + other.JobCount, w.CostMs + other.CostMs, w.DemandMicros + other.DemandMicros, w.InputBytes + other.InputBytes}
}

// Subtract returns w - other.
func (w Work) Subtract(other Work) Work { return w.Add(other.Multiply(-1)) }

// Multiply returns w * factor.
func (w Work) Multiply(factor int64) Work {
	return Work{w.JobCount * factor, w.CostMs * factor, w.DemandMicros * factor, w.InputBytes * factor}
}
