package standing

import "github.com/kaldmark-port/tallyport/internal/codec"

const (
	// An absence lasts at most absenceMs beyond the last sign of it.
	absenceMs = 5000
	// returnVoteCount timely votes in a row end an absence.
	returnVoteCount = 3
	// An owner may return twice in a row, and then once in returnIntervalMs. Each further absence costs the jobs in flight a run.
	returnIntervalMs = 60_000
)

// Absence is one worker owner's time from its seat's silence or lag until its votes are timely again. At that return the
// rows drop its scores, which shadows alone would take half a minute to lower. The zero value is no absence.
type Absence struct {
	// endMs is when the absence ends without a return.
	endMs int64
	// ReturnMs is the time of the last return.
	ReturnMs int64
	// nextReturnMs is the earliest time of the next.
	nextReturnMs    int64
	timelyVoteCount int64
}

// Code lists the fields.
func (a *Absence) Code(c *codec.Codec) {
	for _, value := range []*int64{&a.endMs, &a.ReturnMs, &a.nextReturnMs, &a.timelyVoteCount} {
		c.Int64(value)
	}
}

// IsActive reports whether the owner is absent at nowMs.
func (a *Absence) IsActive(nowMs int64) bool { return nowMs < a.endMs }

// Extend notes that the seat is silent or lags.
func (a *Absence) Extend(nowMs int64) { a.endMs, a.timelyVoteCount = nowMs+absenceMs, 0 }

// ObserveRun notes the end of a run, and reports whether the owner has thereby returned.
func (a *Absence) ObserveRun(nowMs int64, isTimely bool) (hasReturned bool) {
	if !isTimely || !a.IsActive(nowMs) {
		a.timelyVoteCount = 0
		return false
	}
	if a.timelyVoteCount++; a.timelyVoteCount < returnVoteCount || nowMs < a.nextReturnMs {
		return false
	}
	*a = Absence{ReturnMs: nowMs, nextReturnMs: max(a.nextReturnMs+returnIntervalMs, nowMs)}
	return true
}
