package dispatch

import "time"

// AdvanceTick takes the role of Run's timer, and returns the interval until the next tick.
func (d *Dispatcher) AdvanceTick() time.Duration { return d.advanceTick() }
