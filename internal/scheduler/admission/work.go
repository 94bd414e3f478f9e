package admission

// Work is an amount of open work.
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
func (w Work) Subtract(other Work) Work {
	return Work{w.JobCount - other.JobCount, w.CostMs - other.CostMs, w.InputBytes - other.InputBytes}
}
