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
	// MinRealInputBytes is the size of the port's smallest input.
	MinRealInputBytes = 200_000

	// DefaultBusiestShare is owner 0's fraction of the jobs.
	DefaultBusiestShare = 0.4
	// minBusiestShare is an equal share, rounded down.
	minBusiestShare = 0.14
	// One random second of every burstPeriodSeconds is a burst.
	burstPeriodSeconds = 10
	// DefaultBurstFactor is a burst's multiple of the mean rate.
	DefaultBurstFactor = 1.2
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
	// devicesPerJobRate, unless it is 0, makes the default device count that multiple of the rate.
	devicesPerJobRate float64
	// maxDeviceJobsPerSecond is 0 for no limit.
	maxDeviceJobsPerSecond int
}

var (
	portCostMs     = distribution{kernel.MinCostMs, float64(MeanCost / time.Millisecond), kernel.MaxCostMs}
	portInputBytes = distribution{MinRealInputBytes, 800_000, 5_000_000}
	profiles       = map[string]profile{
		// Each worker of the port stands for 50 jobs per second and 125 devices.
		"port":      {defaultRate: 12_000, costMs: portCostMs, inputBytes: portInputBytes, devicesPerJobRate: 125.0 / 50, maxDeviceJobsPerSecond: 25},
		"peak":      {defaultRate: 12_000, costMs: portCostMs, inputBytes: distribution{1000, 4000, 25_000}},
		"ceiling":   {defaultRate: 50_000, inputBytes: distribution{1000, 1000, 1000}},
		"full-size": {defaultRate: 20, costMs: portCostMs, inputBytes: portInputBytes},
	}
)

// MeanCost is the mean cost of a job of every profile but ceiling.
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
	// DeviceCount is the number of devices to draw from. Zero selects the profile's.
	DeviceCount int
	// BusiestShare is owner 0's fraction of the jobs. Zero selects DefaultBusiestShare.
	BusiestShare float64
	// BurstFactor is a burst's multiple of the mean rate. Zero selects DefaultBurstFactor.
	BurstFactor float64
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

// applyDefaults returns s with the values that its zero fields select.
func (s Spec) applyDefaults() Spec {
	selected := profiles[s.Profile]
	s.RatePerSecond, s.BusiestShare = cmp.Or(s.RatePerSecond, selected.defaultRate), cmp.Or(s.BusiestShare, DefaultBusiestShare)
	s.BurstFactor = cmp.Or(s.BurstFactor, DefaultBurstFactor)
	deviceCount := DefaultDeviceCount
	if selected.devicesPerJobRate > 0 {
		deviceCount = max(record.OwnerCount, int(math.Round(selected.devicesPerJobRate*s.RatePerSecond)))
	}
	s.DeviceCount = cmp.Or(s.DeviceCount, deviceCount)
	return s
}

// Validate checks the spec.
func (s Spec) Validate() error {
	s = s.applyDefaults()
	_, known := profiles[s.Profile]
	rowCount := s.RatePerSecond * s.Duration.Seconds()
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
	return cmp.Or(ValidateBusiestShare(s.BusiestShare), ValidateBurstFactor(s.BurstFactor))
}

// ValidateBurstFactor requires a burst to have at least the mean rate, and at most all jobs of its period.
func ValidateBurstFactor(factor float64) error {
	if factor >= 1 && factor <= burstPeriodSeconds {
		return nil
	}
	return fmt.Errorf("burst factor is %v, expected 1 to %d", factor, burstPeriodSeconds)
}

// ValidateBusiestShare requires a fraction of the jobs that makes its owner the busiest.
func ValidateBusiestShare(share float64) error {
	if share >= minBusiestShare && share <= 1 {
		return nil
	}
	return fmt.Errorf("busiest share is %v, expected %v to 1", share, minBusiestShare)
}

// WriteTrace writes a trace.csv with exactly rate times duration rows, plus the surge's, and returns that
// number. Within each second, arrivals are uniformly random, as those of a Poisson process with a
// known count are.
func WriteTrace(output io.Writer, spec Spec) (int, error) {
	if err := spec.Validate(); err != nil {
		return 0, err
	}
	spec = spec.applyDefaults()
	selected, random := profiles[spec.Profile], rand.New(rand.NewPCG(spec.Seed, 1))
	drawCostMs, drawInputBytes := selected.costMs.newSampler(random), selected.inputBytes.newSampler(random)
	devices := newDeviceSampler(random, spec)
	rowCount := int(math.Round(spec.RatePerSecond * spec.Duration.Seconds()))
	writer := NewTraceWriter(output)
	writeRow := func(offset time.Duration, owner *record.Owner) error {
		device, err := devices.assignDevice(offset.Truncate(time.Microsecond), owner)
		if err != nil {
			return err
		}
		return writer.WriteRow(offset, device, drawCostMs(), drawInputBytes())
	}
	surge := spec.Surge
	surgeOffsets := drawOffsets(random, int(math.Round(surge.RatePerSecond*surge.Duration.Seconds())), surge.Duration, DefaultBurstFactor)
	writtenCount := rowCount
	for _, offset := range drawOffsets(random, rowCount, spec.Duration, spec.BurstFactor) {
		for ; len(surgeOffsets) > 0 && surge.Start+surgeOffsets[0] <= offset; surgeOffsets = surgeOffsets[1:] {
			if err := writeRow(surge.Start+surgeOffsets[0], surge.Owner); err != nil {
				return 0, err
			}
			writtenCount++
		}
		if err := writeRow(offset, nil); err != nil {
			return 0, err
		}
	}
	return writtenCount, writer.Flush()
}

// TraceWriter writes a trace.csv. The caller must flush it.
type TraceWriter struct{ *bufio.Writer }

// NewTraceWriter writes the header.
func NewTraceWriter(output io.Writer) TraceWriter {
	writer := bufio.NewWriterSize(output, 1<<16)
	fmt.Fprintln(writer, strings.Join(traceColumns, ","))
	return TraceWriter{writer}
}

// WriteRow writes one job. Its owner and kernel follow from device.
func (w TraceWriter) WriteRow(offset time.Duration, device, costMs, inputBytes int) error {
	_, err := fmt.Fprintf(w, "%d.%03d,%d,%d,%s,%d,%d\n", offset.Milliseconds(), offset.Microseconds()%1000,
		device%record.OwnerCount, device, kernelNames[device/record.OwnerCount%len(kernelNames)], costMs, inputBytes)
	return err
}

// NewPortInputSampler returns a function that draws the input sizes of the port profile.
func NewPortInputSampler(random *rand.Rand) func() int { return portInputBytes.newSampler(random) }

// drawOffsets returns rowCount ascending offsets below duration. A last period that is too short for its burst has none.
func drawOffsets(random *rand.Rand, rowCount int, duration time.Duration, burstFactor float64) []time.Duration {
	var cumulativeWeights []float64
	total := 0.0
	for start := time.Duration(0); start < duration; start += burstPeriodSeconds * time.Second {
		seconds := min(burstPeriodSeconds, (duration - start).Seconds())
		burstSecond, baseFactor := -1, 1.0
		if seconds >= max(2, burstFactor) {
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
