package workload

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// DefaultDeviceCount is the port's number of devices.
	DefaultDeviceCount = 30_000
	maxDeviceCount     = 3_000_000

	// Owner 0 is the busiest.
	busiestOwnerShare = 0.4
	// One random second of every burstPeriodSeconds has burstFactor times the mean rate.
	burstPeriodSeconds = 10
	burstFactor        = 1.2
)

// DefaultBehaviors attack the votes, the placement, the inputs and the log at once.
var DefaultBehaviors = []faults.Behavior{
	faults.ForgeOutput, faults.DelayOutput, faults.ReportIdle, faults.SteerToSelf, faults.WithholdInput, faults.DelayBlocks,
}

// distribution is minimum plus a log-normal value with a sigma of 1, truncated at maximum.
type distribution struct{ minimum, mean, maximum float64 }

type profile struct {
	defaultRate        float64
	costMs, inputBytes distribution
}

var (
	portCostMs = distribution{kernel.MinCostMs, float64(MeanCost / time.Millisecond), kernel.MaxCostMs}
	profiles   = map[string]profile{
		"peak":      {12_000, portCostMs, distribution{1000, 4000, 25_000}},
		"ceiling":   {50_000, distribution{}, distribution{1000, 1000, 1000}},
		"full-size": {20, portCostMs, distribution{200_000, 800_000, 5_000_000}},
	}
)

// MeanCost is the mean cost of a job of the peak and full-size profiles.
const MeanCost = 250 * time.Millisecond

// newSampler returns a function that draws integers from d.
func (d distribution) newSampler(random *rand.Rand) func() int {
	span := d.maximum - d.minimum
	if span == 0 {
		return func() int { return int(d.minimum) }
	}
	// Bisect for the mu at which the truncated mean is d.mean.
	logSpan := math.Log(span)
	low, high := logSpan-20, logSpan
	for range 50 {
		mu := (low + high) / 2
		if mean := math.Exp(mu+0.5) * math.Erfc((mu+1-logSpan)/math.Sqrt2) / math.Erfc((mu-logSpan)/math.Sqrt2); d.minimum+mean < d.mean {
			low = mu
		} else {
			high = mu
		}
	}
	return func() int {
		for {
			if value := math.Exp(low + random.NormFloat64()); value <= span {
				return int(math.Round(d.minimum + value))
			}
		}
	}
}

// Spec selects a trace.
type Spec struct {
	Profile string
	// RatePerSecond is the mean. Zero selects the profile's.
	RatePerSecond float64
	Duration      time.Duration
	Seed          uint64
	DeviceCount   int
	// Surge adds jobs to the trace. Its zero value adds none.
	Surge Surge
}

// Surge is additional traffic in an interval within the trace.
type Surge struct {
	Start, Duration time.Duration
	RatePerSecond   float64
	// Owner, if not nil, owns the devices of all additional jobs.
	Owner *record.Owner
}

// Validate checks the spec.
func (s Spec) Validate() error {
	selected, known := profiles[s.Profile]
	rowCount := cmp.Or(s.RatePerSecond, selected.defaultRate) * s.Duration.Seconds()
	switch inRange := rowCount >= 1 && rowCount <= maxRowCount; {
	case !known:
		return fmt.Errorf("profile is %.40q, expected one of %q", s.Profile, slices.Sorted(maps.Keys(profiles)))
	case s.Duration <= 0 || s.Duration > maxOffsetMs*time.Millisecond:
		return fmt.Errorf("duration is %v, expected a positive value up to %v", s.Duration, maxOffsetMs*time.Millisecond)
	case !inRange:
		return fmt.Errorf("rate %v for duration %v gives %.1f jobs, expected 1 to %d", s.RatePerSecond, s.Duration, rowCount, maxRowCount)
	case s.DeviceCount < record.OwnerCount || s.DeviceCount > maxDeviceCount:
		return fmt.Errorf("device count is %d, expected %d to %d", s.DeviceCount, record.OwnerCount, maxDeviceCount)
	}
	return nil
}

// WriteTrace writes a trace.csv with exactly rate times duration rows, plus the surge's, and returns that
// number. Within each second, arrivals are uniformly random, as those of a Poisson process with a
// known count are.
func WriteTrace(output io.Writer, spec Spec) (int, error) {
	if err := spec.Validate(); err != nil {
		return 0, err
	}
	selected, random := profiles[spec.Profile], rand.New(rand.NewPCG(spec.Seed, 1))
	drawCostMs, drawInputBytes := selected.costMs.newSampler(random), selected.inputBytes.newSampler(random)
	drawDevice := newDeviceSampler(random, spec.DeviceCount)
	rowCount := int(math.Round(cmp.Or(spec.RatePerSecond, selected.defaultRate) * spec.Duration.Seconds()))
	writer := bufio.NewWriterSize(output, 1<<16)
	fmt.Fprintln(writer, strings.Join(traceColumns, ","))
	writeRow := func(offset time.Duration, owner *record.Owner) {
		device := drawDevice()
		if owner != nil {
			device += int(*owner) - device%record.OwnerCount
		}
		fmt.Fprintf(writer, "%d.%03d,%d,%d,%s,%d,%d\n", offset.Milliseconds(), offset.Microseconds()%1000,
			device%record.OwnerCount, device, kernelNames[device/record.OwnerCount%len(kernelNames)], drawCostMs(), drawInputBytes())
	}
	surge := spec.Surge
	surgeOffsets := drawOffsets(random, int(math.Round(surge.RatePerSecond*surge.Duration.Seconds())), surge.Duration)
	writtenCount := rowCount
	for _, offset := range drawOffsets(random, rowCount, spec.Duration) {
		for ; len(surgeOffsets) > 0 && surge.Start+surgeOffsets[0] <= offset; surgeOffsets = surgeOffsets[1:] {
			writeRow(surge.Start+surgeOffsets[0], surge.Owner)
			writtenCount++
		}
		writeRow(offset, nil)
	}
	return writtenCount, writer.Flush()
}

// drawOffsets returns rowCount ascending offsets below duration.
func drawOffsets(random *rand.Rand, rowCount int, duration time.Duration) []time.Duration {
	var cumulativeWeights []float64
	total := 0.0
	for start := time.Duration(0); start < duration; start += burstPeriodSeconds * time.Second {
		seconds := min(burstPeriodSeconds, (duration - start).Seconds())
		burstSecond, baseFactor := -1, 1.0
		if seconds >= 2 {
			burstSecond, baseFactor = random.IntN(int(seconds)), (seconds-burstFactor)/(seconds-1)
		}
		for second := 0; float64(second) < seconds; second++ {
			if second == burstSecond {
				total += burstFactor
			} else {
				total += baseFactor * min(1, seconds-float64(second))
			}
			cumulativeWeights = append(cumulativeWeights, total)
		}
	}
	offsets := make([]time.Duration, rowCount)
	for index := range offsets {
		start := time.Duration(drawIndex(random, cumulativeWeights)) * time.Second
		offsets[index] = start + time.Duration(random.Int64N(int64(min(time.Second, duration-start))))
	}
	slices.Sort(offsets)
	return offsets
}

func drawIndex(random *rand.Rand, cumulativeWeights []float64) int {
	index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*cumulativeWeights[len(cumulativeWeights)-1])
	return index
}

// newDeviceSampler draws an owner, and then one of its devices by Zipf's law with exponent 1. Device
// d belongs to owner d mod 7, and has rank d div 7.
func newDeviceSampler(random *rand.Rand, deviceCount int) func() int {
	cumulativeWeights := []float64{1}
	for rank := 1; rank*record.OwnerCount < deviceCount; rank++ {
		cumulativeWeights = append(cumulativeWeights, cumulativeWeights[rank-1]+1/float64(rank+1))
	}
	return func() int {
		owner := 0
		if random.Float64() >= busiestOwnerShare {
			owner = 1 + random.IntN(record.OwnerCount-1)
		}
		ownDeviceCount := (deviceCount - owner + record.OwnerCount - 1) / record.OwnerCount
		return drawIndex(random, cumulativeWeights[:ownDeviceCount])*record.OwnerCount + owner
	}
}

// GenerateFaults gives behaviors, for the whole trace, to two random owners other than the busiest.
func GenerateFaults(seed uint64, behaviors []faults.Behavior) []faults.Fault {
	list := []faults.Fault{}
	for _, index := range rand.New(rand.NewPCG(seed, 2)).Perm(record.OwnerCount - 1)[:2] {
		for _, behavior := range behaviors {
			target := faults.Target{Kind: faults.TargetOwner, Owner: record.Owner(1 + index)}
			list = append(list, faults.Fault{Action: faults.Byzantine, Target: target, Behavior: behavior})
		}
	}
	return list
}
