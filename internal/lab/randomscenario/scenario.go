// Package randomscenario draws scheduling scenarios from a seed, so that there is no fixed trace to fit. The scheduler's
// model and the lab's real processes run the same scenarios.
package randomscenario

import (
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

// Property is the guarantee whose premise a scenario meets for its subject.
type Property string

const (
	// Isolation keeps the subject within 85% of its share, while the others offer up to 1.5 times the fleet each. In the
	// reference, they offer 60% of their shares, and none floods.
	Isolation Property = "isolation"
	// Conservation puts the subject beyond its share, while all jobs with inputs stay below 85% of the honest slots. The
	// reference has the same jobs and no Byzantine owner.
	Conservation Property = "conservation"
)

const (
	maxLoad    = 0.85
	normalLoad = 0.6
)

// Spec selects a scenario.
type Spec struct {
	Property   Property
	Seed       uint64
	DurationMs float64
	// WorkerCount and Slots are drawn if they are 0.
	WorkerCount, Slots int
}

// Run is the load and the faults of one run.
type Run struct {
	// Arrivals are sorted by their offset.
	Arrivals []Arrival
	Faults   []faults.Fault
}

// Scenario is a fleet with two runs, in which the subject's jobs are to be compared.
type Scenario struct {
	Spec
	Subject record.Owner
	Shares  [record.OwnerCount]uint32
	// Slowdowns holds each owner's run time over the cost, and RunNoise the relative standard deviation of run times.
	Slowdowns [record.OwnerCount]float64
	RunNoise  float64
	// ByzantineOwners are none or two.
	ByzantineOwners  []record.Owner
	Trial, Reference Run
}

type generator struct {
	*Scenario
	*rand.Rand
}

func drawOne[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) drawBetween(low, high float64) float64 { return low + (high-low)*g.Float64() }

// Draw returns the scenario of spec.
func Draw(spec Spec) *Scenario {
	g := &generator{&Scenario{Spec: spec}, rand.New(rand.NewPCG(spec.Seed, uint64(len(spec.Property))))}
	g.drawFleet()
	owners := g.Perm(record.OwnerCount)
	g.Subject = record.Owner(owners[0])
	if g.IntN(3) > 0 {
		g.ByzantineOwners = []record.Owner{record.Owner(owners[1]), record.Owner(owners[2])}
		g.drawAttacks()
	}
	if spec.Property == Isolation {
		g.drawIsolationDemand()
	} else {
		g.drawConservationDemand()
	}
	sortArrivals(g.Trial.Arrivals)
	sortArrivals(g.Reference.Arrivals)
	return g.Scenario
}

func (g *generator) drawFleet() {
	size := drawOne(g, [2]int{7, 64}, [2]int{14, 64}, [2]int{21, 64}, [2]int{14, 32}, [2]int{35, 16}, [2]int{70, 8}, [2]int{56, 4}, [2]int{119, 2})
	if g.WorkerCount == 0 {
		g.WorkerCount, g.Slots = size[0], size[1]
	}
	maxShare, maxSlowdown := drawOne(g, 1, 2, 4, 8), drawOne(g, 1, 1, 1.3, 2)
	for owner := range g.Shares {
		g.Shares[owner], g.Slowdowns[owner] = uint32(1+g.IntN(maxShare)), g.drawBetween(1, maxSlowdown)
	}
	g.RunNoise = drawOne(g, 0, 0, 0.05, 0.15)
}
