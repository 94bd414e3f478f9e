package standing

import "github.com/kaldmark-port/tallyport/record"

const (
	// The base slack of a run is minSlackMs plus its expected duration over durationPerSlack.
	minSlackMs       = 20
	durationPerSlack = 8
	// A spread settles where one vote in votesPerOutlier exceeds it.
	votesPerOutlier   = 20
	maxSpreadPermille = 8000
)

func getBaseSlackMs(durationMs int64) int64 { return minSlackMs + durationMs/durationPerSlack }

func computeSlackMs(durationMs, spreadPermille int64) int64 {
	return getBaseSlackMs(durationMs) * max(2*(1000+spreadPermille), 1000) / 1000
}

// GetSlackMs returns the lateness from which a run of the expected durationMs is overdue. It is the base slack, or twice
// the typical owner's 95th percentile if that is more.
func (r *Row) GetSlackMs(durationMs int64) int64 {
	return computeSlackMs(durationMs, r.spreadPermille)
}

// GetOwnerSlackMs is GetSlackMs for a run of owner. It is up to twice as long for an owner whose votes usually come later
// than the others', since hedges would not overtake them. That lateness still counts toward its score.
func (r *Row) GetOwnerSlackMs(owner record.Owner, durationMs int64) int64 {
	slackMs := r.GetSlackMs(durationMs)
	return min(max(computeSlackMs(durationMs, r.pairs[owner].spreadPermille), slackMs), 2*slackMs)
}

// ObserveVote scores a vote that came latenessMs after the expected durationMs. The score grows with the square of the
// lateness, because the tail suffers more from a few long delays than from many short ones.
func (r *Row) ObserveVote(owner record.Owner, durationMs, latenessMs int64) {
	latenessMs = max(latenessMs, 0)
	r.ObserveDelay(owner, latenessMs*latenessMs/r.GetSlackMs(0))
	p := &r.pairs[owner]
	spread := 1000 + p.spreadPermille
	if step := spread/128 + 1; latenessMs*1000 > spread*getBaseSlackMs(durationMs) {
		p.spreadPermille = min(p.spreadPermille+(votesPerOutlier-1)*step, maxSpreadPermille)
	} else {
		p.spreadPermille -= min(step, spread)
	}
}
