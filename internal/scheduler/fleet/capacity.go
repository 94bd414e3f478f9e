package fleet

import "github.com/kaldmark-port/tallyport/internal/priority"

const (
	// speedScale divided by a slowdown in percent is the speed of one slot.
	speedScale = 1_000_000
	// Runs in transit make slots look full, so one in minSpareDivisor is always taken to be left for a lower class.
	minSpareDivisor = 8
)

// Load is an amount of runs.
type Load struct{ RunCount, CostMs int64 }

// Add adds other to l.
func (l *Load) Add(other Load) {
	l.RunCount += other.RunCount
	l.CostMs += other.CostMs
}

// Loads is indexed by priority.Class.
type Loads [priority.ClassCount]Load

// SumThrough returns the load that a run of class cannot preempt.
func (l *Loads) SumThrough(class priority.Class) (sum Load) {
	for _, load := range l[:class+1] {
		sum.Add(load)
	}
	return sum
}

// Capacity is the slots and the load of one worker, or of several together.
type Capacity struct {
	// Slots counts only workers that are up.
	Slots int64
	// speed is the sum over the slots.
	speed int64
	Loads Loads
}

// Add adds other to c.
func (c *Capacity) Add(other *Capacity) {
	c.Slots += other.Slots
	c.speed += other.speed
	for class, load := range &other.Loads {
		c.Loads[class].Add(load)
	}
}

// LimitSlots lowers the slots to at most maxSlots, and keeps their mean speed and their load.
func (c *Capacity) LimitSlots(maxSlots int64) {
	if c.Slots > maxSlots {
		c.Slots, c.speed = maxSlots, c.speed/c.Slots*maxSlots
	}
}

// GetSlowdownPercent returns the mean run time as a percentage of cost.
func (c *Capacity) GetSlowdownPercent() int64 { return max(c.Slots*speedScale/max(c.speed, 1), 100) }

// GetCostPerSecondMs returns the cost of the runs that the slots finish in a second.
func (c *Capacity) GetCostPerSecondMs() int64 { return c.speed * 100 * 1000 / speedScale }

// HasFreeSlot reports whether a new run of class would start at once.
func (c *Capacity) HasFreeSlot(class priority.Class) bool {
	return c.Loads.SumThrough(class).RunCount < c.Slots
}

// EstimateWaitMs returns how long a new run of class would queue for the slots that higher classes leave.
func (c *Capacity) EstimateWaitMs(class priority.Class) int64 {
	ahead := c.Loads.SumThrough(class)
	if ahead.RunCount < c.Slots || c.Slots == 0 {
		return 0
	}
	higherCount := ahead.RunCount - c.Loads[class].RunCount
	// A short queue waits only for runs that are half finished on average, or in transit.
	queuedCount, meanCostMs := ahead.RunCount-c.Slots+1, ahead.CostMs/ahead.RunCount
	queuedMs := meanCostMs * max(2*queuedCount+1, 4*queuedCount-c.Slots) / 4 * c.GetSlowdownPercent() / 100
	return queuedMs*minSpareDivisor/max((c.Slots-higherCount)*minSpareDivisor, c.Slots) + 1
}
