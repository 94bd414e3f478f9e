package dispatch

import (
	"testing/synctest"
	"time"

	"github.com/kaldmark-port/tallyport/internal/seat/traffic"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// AdvanceTick takes the role of Run's timer, and returns the interval until the next tick.
func (d *Dispatcher) AdvanceTick() time.Duration { return d.advanceTick() }

// CheckLinks runs one tick of the monitor.
func (d *Dispatcher) CheckLinks() { d.checkLinks() }

// RecordProbe makes a probe of the link with index take duration, without sending it. The link then gets no probes.
// It needs fake time, in which the monitor cannot run between two of its calls.
func (d *Dispatcher) RecordProbe(index uint16, duration time.Duration) (wasDue bool) {
	tracker := d.config.Traffic
	tracker.EnableProbes(index, false)
	tracker.ApplyReport(index, &seatlink.Traffic{IncomingBytes: 1 << 20})
	time.Sleep(5 * time.Second)
	synctest.Wait()
	tracker.EnableProbes(index, true)
	_, wasDue = tracker.StartProbe()
	time.Sleep(duration)
	synctest.Wait()
	tracker.FinishProbe(index)
	tracker.EnableProbes(index, false)
	return wasDue
}

// GetTraffic returns the dispatcher's Tracker.
func (d *Dispatcher) GetTraffic() *traffic.Tracker { return d.config.Traffic }
