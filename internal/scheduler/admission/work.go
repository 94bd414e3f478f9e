package admission

// Work is an amount of jobs.
type Work struct {
	JobCount int64
	// CostMs is the slot time of one run of each job.
	CostMs     int64
	InputBytes int64
}

// Add returns w + other.
func (w Work) Add(other Work) Work {
	return Work{w.JobCount + other.JobCount, w.CostMs + other.CostMs, w.InputBytes + other.InputBytes}
}

// Subtract returns w - other.
func (w Work) Subtract(other Work) Work { return w.Add(other.Multiply(-1)) }

// Multiply returns w * factor.
func (w Work) Multiply(factor int64) Work {
	return Work{w.JobCount * factor, w.CostMs * factor, w.InputBytes * factor}
}

// Divide returns w / divisor, rounded down.
func (w Work) Divide(divisor int64) Work {
	return Work{w.JobCount / divisor, w.CostMs / divisor, w.InputBytes / divisor}
}
