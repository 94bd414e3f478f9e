package dispatch

import (
	"time"
)

// AdvanceTick takes the role of Run's timer, and returns the interval until the next tick.
func (d *Dispatcher) AdvanceTick() time.Duration { return d.advanceTick() }

// CheckLinks runs one tick of the monitor.
func (d *Dispatcher) CheckLinks() { d.checkLinks() }
