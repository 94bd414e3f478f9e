package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	floodOwner record.Owner = 3

	maxAckGap = time.Second
	// maxResponseTime bounds both a job's first answer and the first ack after a quorum returns.
	maxResponseTime = 2 * time.Second
	maxSeatRSSBytes = 1 << 30
	minThroughput   = 0.9
	// recoveryTime runs from the end of a backlog until the latency must be normal.
	recoveryTime = 5 * time.Second
	// maxLatencyRatio bounds a p99 after a surge, relative to the greatest one of a second before it.
	maxLatencyRatio = 2
)

// expectation returns an error that gives the measured value if the report misses it.
type expectation func(*check.Report) error

// sumTimeline adds up the counts of the seconds from start to end, which is exclusive.
func sumTimeline(report *check.Report, start, end time.Duration) (sum check.Second) {
	for _, second := range report.Timeline[start/time.Second : end/time.Second] {
		sum.Acked, sum.Certified = sum.Acked+second.Acked, sum.Certified+second.Certified
	}
	return sum
}

// expectFullSize also lets the other expectations index the timeline.
func (s *Scenario) expectFullSize(report *check.Report) error {
	if seconds := int(s.duration / time.Second); report.Workers != WorkerCount || report.Slots != s.Slots || len(report.Timeline) < seconds {
		return fmt.Errorf("the report has %d workers of %d slots and %d s, expected %d, %d and at least %d",
			report.Workers, report.Slots, len(report.Timeline), WorkerCount, s.Slots, seconds)
	}
	return nil
}

// expectNoViolation includes evidence against an honest owner, such as a double signature.
func expectNoViolation(report *check.Report) error {
	if len(report.Violations) > 0 {
		return fmt.Errorf("violations are %v, expected none", report.ViolationCounts)
	}
	return nil
}

func (s *Scenario) expectAllCertified(report *check.Report) error {
	offered, certified := report.Offered, report.Certified
	if slices.ContainsFunc(s.Faults, func(fault faults.Fault) bool { return fault.Behavior.IsFlood() }) {
		offered, certified = report.HonestOffered, report.HonestCertified
	}
	if certified != offered {
		return fmt.Errorf("%d of %d jobs are certified, expected all", certified, offered)
	}
	return nil
}

func (s *Scenario) expectFaultEffects(report *check.Report) error {
	var names []string
	for _, fault := range s.Faults {
		if name := cmp.Or(string(fault.Behavior), string(fault.Action)); report.FaultCounts[name] == 0 && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("fault_counts is 0 for %v, expected each fault to take effect", names)
	}
	return nil
}

// expectNoDelayedWipe bounds the time of a recovery, since the lab delays a wipe while two seats recover.
func expectNoDelayedWipe(report *check.Report) error {
	if count := report.FaultCounts["kill.delayed"]; count > 0 {
		return fmt.Errorf("kill.delayed is %d, expected 0", count)
	}
	return nil
}

func expectAtMost(key string, valueMs float64, limit time.Duration) error {
	if valueMs > convertToMs(limit) {
		return fmt.Errorf("%s is %.0f, expected at most %d", key, valueMs, limit.Milliseconds())
	}
	return nil
}

func expectContinuousAcks(report *check.Report) error {
	return expectAtMost("max_ack_gap_ms", report.MaxAckGapMs, maxAckGap)
}

func expectPromptAnswers(report *check.Report) error {
	return expectAtMost("max_first_answer_ms", report.MaxFirstAnswerMs, maxResponseTime)
}

// expectNoAcksWithoutQuorum allows maxResponseTime for the acks of jobs that were ordered before.
func expectNoAcksWithoutQuorum(report *check.Report) error {
	if count := sumTimeline(report, faultStart+maxResponseTime, faultStart+quorumLossDuration).Acked; count > 0 {
		return fmt.Errorf("%d acks came without a quorum, expected none", count)
	}
	return nil
}

func expectAcksToResume(report *check.Report) error {
	if end := faultStart + quorumLossDuration; sumTimeline(report, end, end+maxResponseTime).Acked == 0 {
		return fmt.Errorf("no ack came within %v of the quorum's return", maxResponseTime)
	}
	return nil
}

func expectRefusals(report *check.Report) error {
	if report.Refusals == 0 {
		return errors.New("refusals is 0, expected some above capacity")
	}
	return nil
}

func expectRefusalsOnlyOf(floodOwners ...record.Owner) expectation {
	return func(report *check.Report) error {
		count := report.Refusals
		for _, owner := range floodOwners {
			count -= report.ByOwner[int(owner)].Refusals
		}
		if count > 0 {
			return fmt.Errorf("the owners that do not flood got %d refusals, expected none", count)
		}
		return nil
	}
}

func expectBoundedMemory(report *check.Report) error {
	if size := report.PeakRSSBytes["seat"]; size > maxSeatRSSBytes {
		return fmt.Errorf("a seat's peak_rss_bytes is %d, expected at most %d", size, maxSeatRSSBytes)
	}
	return nil
}

func expectFullThroughput(report *check.Report) error {
	rate := float64(sumTimeline(report, faultStart, faultStart+surgeDuration).Certified) / surgeDuration.Seconds()
	if limit := minThroughput * computeCapacity(report.Slots); rate < limit {
		return fmt.Errorf("%.0f jobs/s were certified during the surge, expected at least %.0f", rate, limit)
	}
	return nil
}

// expectLatencyToRecover takes the backlog as cleared once less than a second of normal load is open.
func expectLatencyToRecover(report *check.Report) error {
	backlog, surgeEnd := 0, int((faultStart+surgeDuration)/time.Second)
	cleared := slices.IndexFunc(report.Timeline, func(second check.Second) bool {
		backlog += second.Offered - second.Certified
		return second.Second >= surgeEnd && float64(backlog) < normalLoad*computeCapacity(report.Slots)
	})
	first := cleared + int(recoveryTime/time.Second)
	if cleared < 0 || first >= int(report.DurationSeconds) {
		return fmt.Errorf("the backlog did not clear %v before the end of the trace", recoveryTime)
	}
	normal, later := findMaxP99(report.Timeline[:faultStart/time.Second-1]), findMaxP99(report.Timeline[first:][:1])
	if later > maxLatencyRatio*normal {
		return fmt.Errorf("added p99 is %.0f ms in second %d, %v after the backlog cleared, expected at most %d times the %.0f ms before the surge",
			later, first, recoveryTime, maxLatencyRatio, normal)
	}
	return nil
}

// findMaxP99 takes a percentile that falls on a job without a certificate as infinite.
func findMaxP99(seconds []check.Second) (greatest float64) {
	for _, second := range seconds {
		greatest = max(greatest, getMs(second.AddedP99Ms))
	}
	return greatest
}
