package randomscenario

import "github.com/kaldmark-port/tallyport/internal/lab/faults"

// drawAttacks gives the Byzantine owners one to three behaviors, each of which starts, may stop, and may single out the subject.
func (g *generator) drawAttacks() {
	behaviors := []faults.Behavior{
		faults.WithholdOutput, faults.ForgeOutput, faults.DelayOutput, faults.SteerToSelf, faults.WithholdInput, faults.ReportIdle, faults.Flood,
	}
	if g.Property == Isolation {
		behaviors = append(behaviors, faults.FloodWithInputs)
	}
	for _, index := range g.Perm(len(behaviors))[:1+g.IntN(3)] {
		fault := faults.Fault{Action: faults.Byzantine, Behavior: behaviors[index], AtMs: float64(g.IntN(int(g.DurationMs / 2)))}
		if g.IntN(3) == 0 {
			fault.DurationMs = new(float64(1000 + g.IntN(int(g.DurationMs/2))))
		}
		if targetsVotes := index < 3; targetsVotes && g.IntN(3) == 0 {
			fault.VictimOwner = &g.Subject
		}
		for _, owner := range g.ByzantineOwners {
			fault.Target = faults.Target{Kind: faults.TargetOwner, Owner: owner}
			g.Trial.Faults = append(g.Trial.Faults, fault)
			if g.Property == Isolation && !fault.Behavior.IsFlood() {
				g.Reference.Faults = append(g.Reference.Faults, fault)
			}
		}
	}
}
