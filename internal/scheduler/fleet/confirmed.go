package fleet

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

// A confirmed wait falls waitDecayDivisor times slower than a queue drains.
const waitDecayDivisor = 16

// SelectConfirmed returns the highest value that more than record.MaxFaultyOwners of values reach, and so an honest owner's.
func SelectConfirmed(values [record.OwnerCount]int64) int64 {
	slices.Sort(values[:])
	return values[record.OwnerCount-1-record.MaxFaultyOwners]
}

// ConfirmedDelays holds the slowdown and the waits that SelectConfirmed takes from the groups. Faulty owners cannot
// raise them by declaring anything.
type ConfirmedDelays struct {
	slowdownPercent int64
	// waitsMicros are at nominal speed. Each is a decaying peak, so that it still covers the runs that joined a queue.
	waitsMicros [priority.ClassCount]int64
}

// Code lists the fields that do not follow from Update alone.
func (d *ConfirmedDelays) Code(c *codec.Codec) {
	for class := range d.waitsMicros {
		c.Int64(&d.waitsMicros[class])
	}
}

// AdvanceClock applies stepMs of log time. A wait beyond maxWaitMs lasts no longer than one of maxWaitMs.
func (d *ConfirmedDelays) AdvanceClock(stepMs, maxWaitMs int64) {
	for class, waitMicros := range d.waitsMicros {
		d.waitsMicros[class] = max(min(waitMicros, maxWaitMs*1000)-stepMs*1000*100/(waitDecayDivisor*d.slowdownPercent), 0)
	}
}

// Update applies the current statuses and load of f.
func (d *ConfirmedDelays) Update(f *Fleet) {
	var slowdownsPercent [record.OwnerCount]int64
	var waitsMicros [priority.ClassCount][record.OwnerCount]int64
	for owner := range f {
		capacity := f[owner].GetCapacity()
		slowdownsPercent[owner] = capacity.GetSlowdownPercent()
		for class := range waitsMicros {
			waitsMicros[class][owner] = capacity.EstimateWaitMs(priority.Class(class)) * 1000 * 100 / slowdownsPercent[owner]
		}
	}
	d.slowdownPercent = SelectConfirmed(slowdownsPercent)
	for class := range waitsMicros {
		d.waitsMicros[class] = max(d.waitsMicros[class], SelectConfirmed(waitsMicros[class]))
	}
}

// EstimateRunMs returns how long a run of demand holds a slot.
func (d *ConfirmedDelays) EstimateRunMs(demand *Demand) int64 {
	return demand.CostMs * d.slowdownPercent / 100
}

// EstimateDurationMs returns the time of a run of demand in the queue and the slot.
func (d *ConfirmedDelays) EstimateDurationMs(demand *Demand) int64 {
	return d.waitsMicros[demand.Class]/1000*d.slowdownPercent/100 + d.EstimateRunMs(demand)
}
