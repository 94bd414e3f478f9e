package scenario

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	isolationDuration = 7 * time.Second
	// returnTime is when the isolated seat returns.
	returnTime = faultStart + isolationDuration
)

// listByzantineFaults gives each of owners the behavior from start to end.
func listByzantineFaults(behavior faults.Behavior, start, end time.Duration, owners ...record.Owner) (list []faults.Fault) {
	for _, owner := range owners {
		fault := newFault(faults.Byzantine, faults.Target{Kind: faults.TargetOwner, Owner: owner}, start, end-start)
		fault.Behavior = behavior
		list = append(list, fault)
	}
	return list
}

// listAvailabilityAttacks ends each attack with both colluders silent, so that the log needs every honest seat.
func listAvailabilityAttacks() (scenarios []Scenario) {
	addScenario := func(name string, silenceStart, maxGap time.Duration, lists ...[]faults.Fault) {
		list := append(slices.Concat(lists...), listByzantineFaults(faults.StaySilent, silenceStart, defaultDuration, colluders...)...)
		scenarios = append(scenarios, newScenario("availability."+name, list, expectBoundedMemory, func(report *check.Report) error {
			return expectAtMost("max_ack_gap_ms", report.MaxAckGapMs, maxGap)
		}))
	}
	isolation := repeatForSeats(faults.Fault{Action: faults.Isolate}, isolationDuration, 1)
	addScenario("private-chain", 3*faultStart, maxAckGap, listByzantineFaults(faults.PrivateChain, faultStart, 3*faultStart, colluders...))
	// Withheld blocks make the honest seats ask each other for relays.
	addScenario("relayed-parents", faultStart, maxAckGap,
		listByzantineFaults(faults.WithholdBlocks, 0, faultStart, colluders...),
		listByzantineFaults(faults.InventParents, faultStart+100*time.Millisecond, defaultDuration, colluders...))
	// The returning seat reaches the colluders first, and then one honest seat, which confirms that it is behind.
	const reconnectDelay = time.Second
	addScenario("slow-catch-up", returnTime, 2*reconnectDelay+maxResponseTime, isolation,
		repeatForSeats(faults.Fault{Action: faults.Partition, Peers: []int{0}}, isolationDuration+reconnectDelay, 1),
		repeatForSeats(faults.Fault{Action: faults.Partition, Peers: []int{3, 4, 6}}, isolationDuration+2*reconnectDelay, 1),
		listByzantineFaults(faults.ServeSlowly, faultStart, defaultDuration, colluders...))
	// While both colluders are silent, four honest seats can advance only by linking a twin.
	const twinStart, twinPause = faultStart + 1500*time.Millisecond, 4 * time.Second
	addScenario("needed-twin", returnTime, twinPause+maxResponseTime, isolation,
		listByzantineFaults(faults.StaySilent, twinStart, returnTime, colluders[0]),
		listByzantineFaults(faults.StaySilent, twinStart, twinStart+twinPause, colluders[1]),
		listByzantineFaults(faults.LargeTwins, twinStart+500*time.Millisecond, twinStart+1500*time.Millisecond, colluders[0]))
	addScenario("twins-without-quorum", faultStart+seatFaultDuration, seatFaultDuration+maxResponseTime,
		repeatForSeats(faults.Fault{Action: faults.Isolate}, seatFaultDuration, 0, 1, 3),
		listByzantineFaults(faults.LargeTwins, faultStart+time.Second, faultStart+seatFaultDuration, colluders...))
	return scenarios
}
