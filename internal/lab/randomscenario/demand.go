package randomscenario

import (
	"cmp"
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// Arrival is one job.
type Arrival struct {
	OffsetMs float64
	Owner    record.Owner
	CostMs   int
}

func sortArrivals(arrivals []Arrival) {
	slices.SortStableFunc(arrivals, func(a, b Arrival) int { return cmp.Compare(a.OffsetMs, b.OffsetMs) })
}

// getHonestCapacity returns the job cost that the honest owners' workers certify in a unit of time.
func (g *generator) getHonestCapacity() (capacity float64) {
	for owner, slowdown := range g.Slowdowns {
		if !slices.Contains(g.ByzantineOwners, record.Owner(owner)) {
			capacity += float64(g.WorkerCount*g.Slots) / record.OwnerCount / slowdown / record.VoteQuorum
		}
	}
	return capacity
}

func (g *generator) getShareFraction(owner record.Owner) float64 {
	var total uint32
	for _, share := range g.Shares {
		total += share
	}
	return float64(g.Shares[owner]) / float64(total)
}

func (g *generator) drawIsolationDemand() {
	for owner := range record.Owner(record.OwnerCount) {
		costs, share := g.drawCostMix(), g.getShareFraction(owner)
		var trial, reference []Arrival
		if owner == g.Subject {
			trial = g.drawPattern(owner, costs, share*g.drawBetween(0.4, maxLoad), false)
			reference = trial
		} else {
			trial = g.drawPattern(owner, costs, drawOne(g, normalLoad*share, normalLoad*share, share, g.drawBetween(share, 1.5)), true)
			reference = g.drawArrivals(owner, costs, normalLoad*share, func(float64) float64 { return 1 })
		}
		g.Trial.Arrivals, g.Reference.Arrivals = append(g.Trial.Arrivals, trial...), append(g.Reference.Arrivals, reference...)
	}
}

func (g *generator) drawConservationDemand() {
	totalLoad, subjectShare := g.drawBetween(0.6, maxLoad), g.getShareFraction(g.Subject)
	subjectLoad := min(subjectShare*g.drawBetween(1.2, 4), 0.8*totalLoad)
	for owner := range record.Owner(record.OwnerCount) {
		load := subjectLoad
		if owner != g.Subject {
			load = (totalLoad - subjectLoad) * g.getShareFraction(owner) / (1 - subjectShare)
		}
		g.Trial.Arrivals = append(g.Trial.Arrivals, g.drawPattern(owner, g.drawCostMix(), load, false)...)
	}
	g.Reference.Arrivals = g.Trial.Arrivals
}

// costMix is a distribution of costs.
type costMix struct {
	meanMs     float64
	drawCostMs func() int
}

func (g *generator) drawCostMix() costMix {
	port := costMix{250, func() int { return min(50+int(124*math.Exp(g.NormFloat64())), 2000) }}
	fixedMs := drawOne(g, 50, 200, 600, 2000)
	fixed := costMix{float64(fixedMs), func() int { return fixedMs }}
	bimodal := costMix{440, func() int { return drawOne(g, 50, 50, 50, 50, 2000) }}
	return drawOne(g, port, port, port, fixed, bimodal)
}

// drawPattern returns an owner's jobs, which offer at most peakLoad of the honest capacity. With allowsBursts, the jobs of
// several seconds may arrive at once, and otherwise those of 200 ms.
func (g *generator) drawPattern(owner record.Owner, costs costMix, peakLoad float64, allowsBursts bool) []Arrival {
	changeMs, periodMs, lowLevel := g.drawBetween(0.1, 0.7)*g.DurationMs, g.drawBetween(1000, 6000), g.drawBetween(0.1, 0.5)
	selectLevel := func(isHigh bool) float64 {
		if isHigh {
			return 1
		}
		return lowLevel
	}
	arrivals := g.drawArrivals(owner, costs, peakLoad, drawOne(g,
		func(float64) float64 { return 1 },
		func(nowMs float64) float64 { return selectLevel(nowMs > changeMs) },
		func(nowMs float64) float64 { return selectLevel(nowMs < changeMs) },
		func(nowMs float64) float64 { return min(nowMs/changeMs, 1) },
		func(nowMs float64) float64 { return selectLevel(math.Mod(nowMs, periodMs) < periodMs/4) },
	))
	burstMs := g.drawBetween(20, 200)
	if allowsBursts {
		burstMs *= 20
	}
	delayArrival := drawOne(g,
		func(nowMs float64) float64 { return nowMs },
		func(nowMs float64) float64 { return nowMs },
		// All sensors report on the same tick.
		func(nowMs float64) float64 { return math.Floor(nowMs/burstMs) * burstMs },
		// The devices reconnect after an outage.
		func(nowMs float64) float64 {
			if nowMs > changeMs-burstMs {
				return max(nowMs, changeMs)
			}
			return nowMs
		},
	)
	for index := range arrivals {
		arrivals[index].OffsetMs = delayArrival(arrivals[index].OffsetMs)
	}
	return arrivals
}

// drawArrivals returns a Poisson process at getLevel, which is between 0 and 1, times peakLoad.
func (g *generator) drawArrivals(owner record.Owner, costs costMix, peakLoad float64, getLevel func(nowMs float64) float64) (arrivals []Arrival) {
	intervalMs := costs.meanMs / (peakLoad * g.getHonestCapacity())
	for nowMs := intervalMs * g.ExpFloat64(); nowMs < g.DurationMs; nowMs += intervalMs * g.ExpFloat64() {
		if g.Float64() < getLevel(nowMs) {
			arrivals = append(arrivals, Arrival{nowMs, owner, costs.drawCostMs()})
		}
	}
	return arrivals
}
