package admission

import "github.com/kaldmark-port/tallyport/internal/codec"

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

// Code lists the fields.
func (w *Work) Code(c *codec.Codec) {
	c.Int64(&w.JobCount)
	c.Int64(&w.CostMs)
	c.Int64(&w.InputBytes)
}

func (w Work) scaleByRatio(numerator, denominator int64) Work {
	return Work{w.JobCount * numerator / denominator, w.CostMs * numerator / denominator, w.InputBytes * numerator / denominator}
}

// raiseTo returns the maximum of w and floor in each dimension.
func (w Work) raiseTo(floor Work) Work {
	return Work{max(w.JobCount, floor.JobCount), max(w.CostMs, floor.CostMs), max(w.InputBytes, floor.InputBytes)}
}

// lowerTo returns the minimum of w and ceiling in each dimension.
func (w Work) lowerTo(ceiling Work) Work {
	return Work{min(w.JobCount, ceiling.JobCount), min(w.CostMs, ceiling.CostMs), min(w.InputBytes, ceiling.InputBytes)}
}

// isBelow reports whether w is less than limit in every dimension.
func (w Work) isBelow(limit Work) bool {
	return w.JobCount < limit.JobCount && w.CostMs < limit.CostMs && w.InputBytes < limit.InputBytes
}
