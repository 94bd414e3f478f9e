package worker

import "time"

const (
	// A replica of the assignment leaves the device and the relay uploadDelayFactor times the usual wait
	// for an input, within these bounds. A late input is rarely lost, and pulls would add to the
	// overload behind it.
	minUploadDelay    = 150 * time.Millisecond
	maxUploadDelay    = time.Second
	uploadDelayFactor = 3
	// minPullInterval is the least time that an urgent pull gives a holder.
	minPullInterval = 30 * time.Millisecond
	// inputWaitWeight is the reciprocal of one input's weight in the usual wait.
	inputWaitWeight = 4

	// A pull costs pullPrice of the budget, which time refills, as does each input by inputCredit. So
	// a flood of jobs without inputs causes few pulls.
	pullPrice      = 500 * time.Millisecond
	inputCredit    = pullPrice / 8
	pullBurstCount = 32
)

// pullPacer paces the pulls for one device owner's jobs, so that a slow or lying owner affects no other.
type pullPacer struct {
	// usualWait is the recent time from a task to its input.
	usualWait time.Duration
	// refilledAt is when the budget will be full again.
	refilledAt time.Time
}

// recordInput learns from an input that arrived wait after its task, without help from an urgent pull.
func (p *pullPacer) recordInput(wait time.Duration) {
	p.usualWait += (min(wait, maxUploadDelay) - p.usualWait) / inputWaitWeight
	p.refilledAt = p.refilledAt.Add(-inputCredit)
}

// refundPull makes an urgent pull free if the input came.
func (p *pullPacer) refundPull() { p.refilledAt = p.refilledAt.Add(-pullPrice) }

// chargePull reports whether the budget allows a pull.
func (p *pullPacer) chargePull(now time.Time) bool {
	debt := max(p.refilledAt.Sub(now), 0) + pullPrice
	if debt > pullBurstCount*pullPrice {
		return false
	}
	p.refilledAt = now.Add(debt)
	return true
}

// computeDelay returns the base of the times between a task's pulls.
func (p *pullPacer) computeDelay(urgent bool) time.Duration {
	if urgent {
		return max(p.usualWait, minPullInterval)
	}
	return min(max(uploadDelayFactor*p.usualWait, minUploadDelay), maxUploadDelay)
}
