package simulator

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file models a user's kernel. Its time is mostly its input cost, a canceled run goes on to keep its process, and a liar has
// parameters with which it takes longer than its cost.

const (
	userKernelName      = "sized"
	minUserKernelCostMs = 10
	// A run with slowParameters takes slowRunTime beyond its cost.
	slowParameters = "slow"
	slowRunTime    = time.Second
)

type userKernel struct {
	manifest.Kernel
	// cancelTimeout is how long a canceled run goes on at most.
	cancelTimeout time.Duration
	// hasSlowOffers is whether the liars know slowParameters.
	hasSlowOffers bool
}

func newUserKernel(inputCostMsPerMiB uint16) *userKernel {
	return &userKernel{Kernel: manifest.Kernel{
		Name: userKernelName, Version: 1, MinCostMs: minUserKernelCostMs, MaxCostMs: 10_000, MaxInputBytes: 16 << 20, InputCostMsPerMiB: inputCostMsPerMiB,
		Digest: record.Digest{1}, MemoryMiB: 64, Vectors: []record.Digest{{2}},
	}}
}

// RunKernels is RunPath with a user's kernel, and with little input memory.
func RunKernels(seed uint64) Result {
	return runSeed(seed, func(s *simulation) {
		s.userKernel = newUserKernel(drawElement[uint16](s, 500, 2000))
		s.userKernel.cancelTimeout, s.userKernel.hasSlowOffers = drawElement(s, 100*time.Millisecond, 2*time.Second), s.drawChance(0.3)
		s.inputMemoryBytes = drawElement[int64](s, 4e6, 16e6)
		s.runPathFaults()
	})
}

// addTo does nothing if k is nil, like the other methods.
func (k *userKernel) addTo(definition *manifest.Definition) {
	if k != nil {
		definition.Kernels = append(definition.Kernels, k.Kernel)
	}
}

func (k *userKernel) listOffers() (offers payload.KernelOffers) {
	if k != nil {
		offers = offers.Add(k.Digest)
	}
	return offers
}

// drawUserKernel changes half of the requests of a run that has that kernel.
func (s *simulation) drawUserKernel(request *record.Request) {
	if s.userKernel != nil && s.drawChance(0.5) {
		request.Kernel, request.CostMs = userKernelName, minUserKernelCostMs
	}
}

// makeOfferCostly changes a liar's request into one that takes long for its own cost.
func (k *userKernel) makeOfferCostly(request *record.Request) {
	switch {
	case k != nil && k.hasSlowOffers:
		request.Kernel, request.CostMs, request.Parameters, request.InputBytes = userKernelName, minUserKernelCostMs, slowParameters, 1000
	case request.Kernel == userKernelName:
		request.CostMs, request.InputBytes = minUserKernelCostMs, 500_000
	}
}

// computeCost returns what the log charges for a run.
func (s *simulation) computeCost(request *record.Request) time.Duration {
	costMs, _ := s.consortium.Manifest.ComputeCostMs(request)
	return time.Duration(max(costMs, request.CostMs)) * time.Millisecond
}

// computeRunTime returns what a run takes at the nominal speed.
func (s *simulation) computeRunTime(request *record.Request) time.Duration {
	if request.Parameters == slowParameters {
		return s.computeCost(request) + slowRunTime
	}
	return s.computeCost(request)
}
