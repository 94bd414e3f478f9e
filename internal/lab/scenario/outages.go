package scenario

import (
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// faultStart leaves an interval of normal load, which some expectations compare with.
	faultStart = 10 * time.Second
	// seatFaultDuration ends a fault of one or two seats within the trace, so that their return is tested too.
	seatFaultDuration  = 40 * time.Second
	quorumLossDuration = 60 * time.Second
	wipeInterval       = 8 * time.Second
	surgeDuration      = 30 * time.Second
	surgeLoad          = 3.0
	// overloadSlots lets 8 cores carry the surge.
	overloadSlots = 8
	// overloadDuration lets a fleet at 90% of its capacity clear the backlog of the surge.
	overloadDuration = 270 * time.Second
)

func convertToMs(duration time.Duration) float64 { return float64(duration.Milliseconds()) }

func newFault(action faults.Action, target faults.Target, start, duration time.Duration) faults.Fault {
	return faults.Fault{Action: action, Target: target, AtMs: convertToMs(start), DurationMs: new(convertToMs(duration))}
}

// repeatForSeats returns a copy of template for each of seats, from faultStart on.
func repeatForSeats(template faults.Fault, duration time.Duration, seats ...record.Owner) (list []faults.Fault) {
	template.AtMs, template.DurationMs = convertToMs(faultStart), new(convertToMs(duration))
	for _, seat := range seats {
		template.Target = faults.NewSeatTarget(seat)
		list = append(list, template)
	}
	return list
}

func listSeatFaults() (scenarios []Scenario) {
	templates := []faults.Fault{{Action: faults.Kill}, {Action: faults.Pause}, {Action: faults.Isolate}}
	// The delays are just inside the SDK's first timeout, the longest leader timeout and a worker's
	// silence timeout, and the silence timeouts of the mesh and the SDK.
	for _, delayMs := range []float64{200, 900, 1200} {
		templates = append(templates, faults.Fault{Action: faults.Delay, DelayMs: delayMs})
	}
	for _, template := range templates {
		suffix, expectations := string(template.Action), []expectation{expectContinuousAcks}
		if template.Action == faults.Delay {
			expectations = append(expectations, expectRefusalsOnlyOf())
			suffix = fmt.Sprintf("%s-%.0fms", suffix, template.DelayMs)
		}
		scenarios = append(scenarios,
			newScenario("one-seat."+suffix, repeatForSeats(template, seatFaultDuration, 0), expectations...),
			newScenario("two-seats."+suffix, repeatForSeats(template, seatFaultDuration, 0, 4), expectations...))
	}
	// Seats 2 to 6 stay connected to each other, and seats 0 and 1 reach only some of them.
	partial := append(repeatForSeats(faults.Fault{Action: faults.Partition, Peers: []int{1, 2, 3}}, seatFaultDuration, 0),
		repeatForSeats(faults.Fault{Action: faults.Partition, Peers: []int{4, 5, 6}, OneWay: true}, seatFaultDuration, 1)...)
	return append(scenarios, newScenario("two-seats.partial-partition", partial, expectContinuousAcks))
}

func listQuorumLosses() (scenarios []Scenario) {
	addScenario := func(name string, template faults.Fault, seats ...record.Owner) {
		current := newScenario("three-seats."+name, repeatForSeats(template, quorumLossDuration, seats...),
			expectPromptAnswers, expectNoAcksWithoutQuorum, expectAcksToResume)
		current.duration = faultStart + quorumLossDuration + faultStart
		scenarios = append(scenarios, current)
	}
	for _, action := range []faults.Action{faults.Kill, faults.Pause, faults.Isolate} {
		addScenario(string(action), faults.Fault{Action: action}, 0, 1, 2)
	}
	addScenario("partition", faults.Fault{Action: faults.Partition, Peers: []int{3, 4, 5, 6}}, 0, 1, 2)
	addScenario("one-way-out", faults.Fault{Action: faults.Partition, Peers: []int{3, 4, 5, 6}, OneWay: true}, 0, 1, 2)
	addScenario("one-way-in", faults.Fault{Action: faults.Partition, Peers: []int{0, 1, 2}, OneWay: true}, 3, 4, 5, 6)
	return scenarios
}

// listDiskLosses relies on the checker, which reads earlier certificates back from every honest seat.
func listDiskLosses() []Scenario {
	var wipes []faults.Fault
	for seat := range record.Owner(record.OwnerCount) {
		wipe := newFault(faults.Kill, faults.NewSeatTarget(seat), faultStart+time.Duration(seat)*wipeInterval, time.Second)
		wipe.Disk = faults.DiskEmpty
		wipes = append(wipes, wipe)
	}
	wipeEach := newScenario("wipe-each-seat", wipes, expectNoDelayedWipe)
	wipeEach.duration = faultStart + record.OwnerCount*wipeInterval
	restore := repeatForSeats(faults.Fault{Action: faults.Kill, Disk: faults.DiskStale}, 2*time.Second, 3)
	return []Scenario{
		wipeEach,
		newScenario("stale-seat-with-equivocation", append(constantPattern.listFaults(faults.Equivocate), restore...)),
		// SIGKILL keeps unsynced writes, so a real power loss needs separate machines.
		newScenario("kill-all", []faults.Fault{newFault(faults.Kill, faults.Target{Kind: faults.TargetAll}, 2*faultStart, time.Second)}),
	}
}

func listOverloads() []Scenario {
	capacity := computeCapacity(overloadSlots)
	overload := newScenario("overload", nil, expectRefusals, expectBoundedMemory, expectFullThroughput, expectLatencyToRecover)
	overload.Slots, overload.duration = overloadSlots, overloadDuration
	overload.surge = workload.Surge{Start: faultStart, Duration: surgeDuration, RatePerSecond: (surgeLoad - normalLoad) * capacity}
	flood := newScenario("one-owner-floods", nil, expectRefusals, expectBoundedMemory, expectRefusalsOnlyOf(floodOwner))
	flood.Slots, flood.surge = overloadSlots, overload.surge
	flood.surge.Owner = new(floodOwner)
	return []Scenario{overload, flood}
}
