package faults

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// IsHonest reports whether no Byzantine fault in list targets a process of owner.
func IsHonest(list []Fault, owner record.Owner) bool {
	return !slices.ContainsFunc(list, func(fault Fault) bool {
		return fault.Action == Byzantine && (fault.Target.Kind == TargetAll || fault.Target.Owner == owner)
	})
}

// IsActive reports whether the fault is active at offset.
func (f *Fault) IsActive(offset, traceDuration time.Duration) bool {
	start, end := f.GetInterval(traceDuration)
	return start <= offset && offset < end
}

// StopsProcess reports whether the fault keeps process from all communication.
func (f *Fault) StopsProcess(process Target) bool {
	return (f.Action == Kill || f.Action == Pause || f.Action == Isolate) && f.Target.Includes(process)
}

// ListTransitions returns the offsets at which any fault in list starts or ends, ascending.
func ListTransitions(list []Fault, traceDuration time.Duration) []time.Duration {
	return (&Schedule{faults: list, traceDuration: traceDuration}).ListTransitions()
}

// ListRecoveredSeats returns the honest seats that nothing stops or cuts off from offset on.
func ListRecoveredSeats(list []Fault, offset, traceDuration time.Duration) (seats []record.Owner) {
	for seat := range record.Owner(record.OwnerCount) {
		affected := slices.ContainsFunc(list, func(fault Fault) bool {
			_, end := fault.GetInterval(traceDuration)
			cutOff := fault.Action == Partition && (fault.Target.Includes(NewSeatTarget(seat)) || slices.Contains(fault.Peers, int(seat)))
			return end > offset && (cutOff || fault.StopsProcess(NewSeatTarget(seat)))
		})
		if IsHonest(list, seat) && !affected {
			seats = append(seats, seat)
		}
	}
	return seats
}

// ListRotationOffsets returns the offsets of the RotateKeys faults of owner's seat, ascending.
func ListRotationOffsets(list []Fault, owner record.Owner) (offsets []time.Duration) {
	for _, fault := range list {
		if fault.Action == RotateKeys && fault.Target.Owner == owner {
			offsets = append(offsets, ConvertMs(fault.AtMs))
		}
	}
	slices.Sort(offsets)
	return offsets
}
