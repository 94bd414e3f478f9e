package check

import (
	"math/bits"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// maxUsableSlowFactor is where a job of the greatest cost would take most of its deadline.
const maxUsableSlowFactor = 10

// consensusBehaviors make a seat one that does not follow the protocol.
var consensusBehaviors = []faults.Behavior{faults.Equivocate, faults.WithholdBlocks, faults.DelayBlocks, faults.ProbeTimeouts, faults.ForwardBlocks, faults.Censor, faults.LieAboutTime, faults.Flood}

type interval struct{ start, end time.Duration }

// outages holds the times at which the fault schedule suspends a promise.
type outages struct {
	// quorum is when no five seats are connected to each other and follow the protocol.
	quorum []interval
	// workers is when there is a quorum, but fewer than three honest owners have a seat and a worker.
	workers []interval
}

func measureOverlap(intervals []interval, start, end time.Duration) (total time.Duration) {
	for _, current := range intervals {
		total += max(0, min(end, current.end)-max(start, current.start))
	}
	return total
}

// computeOutages evaluates the schedule between each two of its transitions. A set of seats is a bit mask.
func computeOutages(layout *localcluster.Layout, list []faults.Fault, traceDuration time.Duration) (result outages) {
	transitions := faults.ListTransitions(list, traceDuration)
	// A seat that lost its disk rejoins only while five others are present.
	var recovering uint8
	for index := 0; index+1 < len(transitions); index++ {
		current := interval{transitions[index], transitions[index+1]}
		active := slices.DeleteFunc(slices.Clone(list), func(fault faults.Fault) bool { return !fault.IsActive(current.start, traceDuration) })
		var present uint8
		for seat := range record.Owner(record.OwnerCount) {
			target := faults.NewSeatTarget(seat)
			if !slices.ContainsFunc(active, func(fault faults.Fault) bool {
				return fault.StopsProcess(target) || !faults.IsHonest([]faults.Fault{fault}, seat) && slices.Contains(consensusBehaviors, fault.Behavior)
			}) {
				present |= 1 << seat
			}
			if slices.ContainsFunc(active, func(fault faults.Fault) bool {
				return fault.Target.Includes(target) && (fault.Disk == faults.DiskEmpty || fault.Disk == faults.DiskStale)
			}) {
				recovering |= 1 << seat
			}
		}
		if !hasQuorum(present&^recovering, active) {
			result.quorum = append(result.quorum, current)
			continue
		}
		if recovering &^= present; countWorkingOwners(layout, present, list, active) < record.VoteQuorum {
			result.workers = append(result.workers, current)
		}
	}
	return result
}

// hasQuorum reports whether five of the present seats have no cut link among them.
func hasQuorum(present uint8, active []faults.Fault) bool {
	for seats := present; seats != 0; seats = (seats - 1) & present {
		if bits.OnesCount8(seats) == record.Quorum && !slices.ContainsFunc(active, func(fault faults.Fault) bool { return cutsAnyLink(&fault, seats) }) {
			return true
		}
	}
	return false
}

func cutsAnyLink(fault *faults.Fault, seats uint8) bool {
	for from := range record.Owner(record.OwnerCount) {
		for to := range record.Owner(record.OwnerCount) {
			if seats>>from&1 == 1 && seats>>to&1 == 1 && fault.CutsLink(from, to) {
				return true
			}
		}
	}
	return false
}

func countWorkingOwners(layout *localcluster.Layout, present uint8, list, active []faults.Fault) int {
	var working uint8
	for _, worker := range layout.ListWorkers() {
		target := node.GetTarget(worker)
		if faults.IsHonest(list, worker.Owner) && !slices.ContainsFunc(active, func(fault faults.Fault) bool {
			return fault.StopsProcess(target) || fault.Target.Includes(target) && fault.Factor >= maxUsableSlowFactor
		}) {
			working |= 1 << worker.Owner
		}
	}
	return bits.OnesCount8(working & present)
}
