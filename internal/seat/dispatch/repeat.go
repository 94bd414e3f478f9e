package dispatch

// RequestReports makes the connected workers repeat their reports. Unlike Resync, it admits no worker while the
// seat catches up. Call it without holding the scheduler's lock.
func (d *Dispatcher) RequestReports() {
	if d.hasWorkers() {
		d.Resync()
	}
}
