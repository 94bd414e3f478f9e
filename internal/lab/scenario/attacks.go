package scenario

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// victimOwner is the busiest owner.
	victimOwner          record.Owner = 0
	rareProbability                   = 0.01
	victimOutageDuration              = 10 * time.Second
	// largeInputSlots keeps the traffic of inputs of 200 KB to 5 MB near 500 MB/s.
	largeInputSlots = 4
)

var colluders = []record.Owner{2, 5}

// mix is a set of behaviors that both colluders have at once.
type mix struct {
	name      string
	behaviors []faults.Behavior
}

var (
	inputMix = mix{"mix-inputs", []faults.Behavior{faults.WithholdInput, faults.CorruptInput, faults.ReportIdle, faults.SteerToSelf}}
	mixes    = []mix{
		inputMix,
		{"mix-forgery", []faults.Behavior{faults.ForgeOutput, faults.DelayOutput, faults.ReportIdle, faults.SteerToSelf, faults.DelayBlocks}},
		{"mix-starvation", []faults.Behavior{faults.WithholdOutput, faults.ReportIdle, faults.SteerToVictim, faults.Censor}},
		{"mix-log", []faults.Behavior{faults.Equivocate, faults.WithholdBlocks, faults.DelayBlocks, faults.LieAboutTime, faults.LieToDevice}},
		{"mix-flood", []faults.Behavior{faults.Flood, faults.Equivocate, faults.SteerToVictim, faults.WithholdOutput}},
	}
)

// pattern says when a mix acts. Each template gives a fault's interval, probability and victim.
type pattern struct {
	name      string
	templates []faults.Fault
}

var constantPattern = pattern{"constant", []faults.Fault{{}}}

// listPatterns has pauses of 2 to 14 s in "on-off", so that the colluders regain their standing in some.
func listPatterns() []pattern {
	var intervals []faults.Fault
	for _, startSecond := range []time.Duration{2, 8, 17, 35, 53} {
		intervals = append(intervals, newFault("", faults.Target{}, startSecond*time.Second, 4*time.Second))
	}
	return []pattern{
		constantPattern,
		{"on-off", intervals},
		{"rare", []faults.Fault{{Probability: new(rareProbability)}}},
		{"victim", []faults.Fault{{VictimOwner: new(victimOwner)}}},
	}
}

func (p pattern) listFaults(behaviors ...faults.Behavior) (list []faults.Fault) {
	for _, fault := range p.templates {
		for _, owner := range colluders {
			for _, behavior := range behaviors {
				fault.Action, fault.Target, fault.Behavior = faults.Byzantine, faults.Target{Kind: faults.TargetOwner, Owner: owner}, behavior
				list = append(list, fault)
			}
		}
	}
	return list
}

func listAttacks() (scenarios []Scenario) {
	var singles []mix
	for _, behavior := range faults.Behaviors {
		singles = append(singles, mix{string(behavior), []faults.Behavior{behavior}})
	}
	for _, attack := range slices.Concat(singles, mixes) {
		hasLargeVariant := slices.Contains(attack.behaviors, faults.WithholdInput) || slices.Contains(attack.behaviors, faults.CorruptInput)
		for _, timing := range listPatterns() {
			current := newScenario(attack.name+"."+timing.name, timing.listFaults(attack.behaviors...))
			if slices.ContainsFunc(attack.behaviors, faults.Behavior.IsFlood) {
				current.expectations = []expectation{expectRefusalsOnlyOf(colluders...)}
			}
			if timing.templates[0].Probability != nil && len(attack.behaviors) > 1 && slices.Contains(attack.behaviors, faults.Flood) {
				current.delayFlood()
			}
			if timing.templates[0].VictimOwner != nil && slices.ContainsFunc(attack.behaviors, needsRivalSeat) {
				// The victim's devices and relays meet a liar only while their own seat is away.
				current.Faults = append(current.Faults, repeatForSeats(faults.Fault{Action: faults.Kill}, victimOutageDuration, victimOwner)...)
			}
			if slices.Contains(attack.behaviors, faults.ServeSlowly) {
				// A seat that lacks no block requests none.
				current.Faults = append(current.Faults, constantPattern.listFaults(faults.WithholdBlocks)...)
			}
			if slices.ContainsFunc(attack.behaviors, faults.Behavior.NeedsStreamedInputs) {
				current.profile, current.Slots = "full-size", largeInputSlots
			}
			if scenarios = append(scenarios, current); hasLargeVariant {
				current.Name, current.profile, current.Slots = current.Name+".large", "full-size", largeInputSlots
				scenarios = append(scenarios, current)
			}
		}
	}
	return append(scenarios, newAttackWithCrashes())
}

func needsRivalSeat(behavior faults.Behavior) bool {
	return slices.Contains([]faults.Behavior{faults.LieToDevice, faults.HoldBatches, faults.ReplayBatches, faults.IgnoreRelays}, behavior)
}

// delayFlood starts the flood and any equivocation at faultStart, and extends the trace so that they are no
// shorter. After either an owner gets almost no runs, so a rare behavior of its workers might never take effect.
func (s *Scenario) delayFlood() {
	for index := range s.Faults {
		if behavior := s.Faults[index].Behavior; behavior == faults.Flood || behavior == faults.Equivocate {
			s.Faults[index].AtMs, s.duration = convertToMs(faultStart), faultStart+defaultDuration
		}
	}
}

// newAttackWithCrashes kills a worker of each honest owner in turn, and one honest seat.
func newAttackWithCrashes() Scenario {
	list := constantPattern.listFaults(faults.ForgeOutput, faults.ReportIdle, faults.SteerToSelf, faults.WithholdInput, faults.DelayBlocks)
	for index, owner := range []record.Owner{0, 1, 3, 4, 6} {
		target := faults.Target{Kind: faults.TargetWorker, Owner: owner, WorkerIndex: index}
		list = append(list, newFault(faults.Kill, target, time.Duration(5+10*index)*time.Second, 12*time.Second))
	}
	return newScenario("liars-and-crashes", append(list, newFault(faults.Kill, faults.NewSeatTarget(3), 30*time.Second, 5*time.Second)))
}
