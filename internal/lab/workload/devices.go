package workload

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// maxDeviceDrawCount bounds the search for a device below its rate limit.
const maxDeviceDrawCount = 10_000

// deviceSampler draws an owner, and then one of its devices by Zipf's law with exponent 1. Owner 0 is
// the busiest. Device d belongs to owner d mod 7, and has rank d div 7.
type deviceSampler struct {
	random       *rand.Rand
	deviceCount  int
	busiestShare float64
	// maxJobsPerSecond, unless it is 0, limits each device's jobs in every interval of one second.
	maxJobsPerSecond  int
	cumulativeWeights []float64
	// recentOffsets holds, by device, the offsets of its last maxJobsPerSecond jobs.
	recentOffsets map[int][]time.Duration
}

func newDeviceSampler(random *rand.Rand, spec Spec) *deviceSampler {
	s := &deviceSampler{
		random: random, deviceCount: spec.DeviceCount, busiestShare: spec.BusiestShare, maxJobsPerSecond: profiles[spec.Profile].maxDeviceJobsPerSecond,
		cumulativeWeights: []float64{1}, recentOffsets: map[int][]time.Duration{},
	}
	for rank := 1; rank*record.OwnerCount < s.deviceCount; rank++ {
		s.cumulativeWeights = append(s.cumulativeWeights, s.cumulativeWeights[rank-1]+1/float64(rank+1))
	}
	return s
}

// assignDevice returns the device of a job at offset, which must not decrease between calls. If owner
// is not nil, the device is that owner's. The limit moves a job only within its owner, so it changes no share.
func (s *deviceSampler) assignDevice(offset time.Duration, owner *record.Owner) (int, error) {
	drawnOwner := 0
	if s.random.Float64() >= s.busiestShare {
		drawnOwner = 1 + s.random.IntN(record.OwnerCount-1)
	}
	weights := s.cumulativeWeights[:(s.deviceCount-drawnOwner+record.OwnerCount-1)/record.OwnerCount]
	if owner != nil {
		drawnOwner = int(*owner)
	}
	for range maxDeviceDrawCount {
		if device := drawIndex(s.random, weights)*record.OwnerCount + drawnOwner; s.admitJob(device, offset) {
			return device, nil
		}
	}
	return 0, fmt.Errorf("at offset %v, the %d devices of owner %d have reached the profile's limit of %d jobs per second; raise the device count",
		offset, len(weights), drawnOwner, s.maxJobsPerSecond)
}

// admitJob counts a job of device at offset, unless it would exceed the limit.
func (s *deviceSampler) admitJob(device int, offset time.Duration) bool {
	if s.maxJobsPerSecond == 0 {
		return true
	}
	recent := s.recentOffsets[device]
	if len(recent) == s.maxJobsPerSecond {
		if offset-recent[0] <= time.Second {
			return false
		}
		recent = recent[1:]
	}
	s.recentOffsets[device] = append(recent, offset)
	return true
}
