package fleet

// speedScale divided by a slowdown in percent is the speed of one slot.
const speedScale = 1_000_000

// Capacity is the slots of one worker, or of several together.
type Capacity struct {
	// Slots counts only workers that are up.
	Slots int64
	// speed is the sum over the slots.
	speed int64
}

// Add adds other to c.
func (c *Capacity) Add(other Capacity) {
	c.Slots += other.Slots
	c.speed += other.speed
}

// LimitSlots lowers the slots to at most maxSlots, and keeps their mean speed.
func (c *Capacity) LimitSlots(maxSlots int64) {
	if c.Slots > maxSlots {
		c.Slots, c.speed = maxSlots, c.speed/c.Slots*maxSlots
	}
}

// GetSlowdownPercent returns the mean run time as a percentage of cost.
func (c *Capacity) GetSlowdownPercent() int64 { return max(c.Slots*speedScale/max(c.speed, 1), 100) }

// GetCostPerSecondMs returns the cost of the runs that the slots finish in a second.
func (c *Capacity) GetCostPerSecondMs() int64 { return c.speed * 100 * 1000 / speedScale }
