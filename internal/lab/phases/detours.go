package phases

import (
	"strconv"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
)

// The ways in which a job can leave the direct path, as keys of Report.Detours.
const (
	detourFallback      = "fallback"
	detourRefusal       = "refusal"
	detourRelayChange   = "relay_change"
	detourRefusedOffer  = "refused_offer"
	detourHedge         = "hedge"
	detourCarrierChange = "carrier_change"
)

var detourNames = []string{detourFallback, detourRefusal, detourRelayChange, detourRefusedOffer, detourHedge, detourCarrierChange}

func isAtSeat(s *step) bool   { return s.process.target.Kind == faults.TargetSeat }
func isAtWorker(s *step) bool { return s.process.target.Kind == faults.TargetWorker }

// findDetours has every name of detourNames.
func (p *criticalPath) findDetours() map[string]bool {
	// A relay that was killed may have left no span, but the device's has both transmissions.
	admitted, sent, carried := p.findFirst(jobtrace.Admitted, isAtWorker), p.findFirst(jobtrace.RequestSent, nil), p.findFirst(jobtrace.SentToCarrier, nil)
	isRefused, isFallback := p.findFirst(jobtrace.Refused, nil) != nil, p.findFirst(jobtrace.Admitted, isAtSeat) != nil
	isResent := p.findFirst(jobtrace.RequestSent, func(s *step) bool { return s != sent }) != nil
	hasOtherRelay := p.findFirst(jobtrace.Admitted, func(s *step) bool { return isAtWorker(s) && s.process != admitted.process }) != nil
	return map[string]bool{
		detourFallback:      isFallback,
		detourRefusal:       isRefused,
		detourRelayChange:   hasOtherRelay || isResent && !isRefused && !isFallback,
		detourRefusedOffer:  p.findFirst(jobtrace.OfferRefused, nil) != nil,
		detourHedge:         p.processes[phaseExtension] != nil || p.findExtension(p.endNs) != nil,
		detourCarrierChange: p.findFirst(jobtrace.SentToCarrier, func(s *step) bool { return s.value != carried.value }) != nil,
	}
}

// measureDetours counts the jobs that took each detour, and the offers that each owner's workers refused.
func (a *analysis) measureDetours() {
	counts := map[string]int{}
	for _, path := range a.paths {
		for name, isTaken := range path.findDetours() {
			if isTaken {
				counts[name]++
			}
		}
		for _, refusal := range path.steps {
			if refusal.kind == jobtrace.OfferRefused {
				a.report.RefusedOffers[strconv.Itoa(refusal.value)]++
			}
		}
	}
	for _, name := range detourNames {
		a.report.Detours[name] = roundTo(100*float64(counts[name])/float64(len(a.paths)), 100)
	}
}
