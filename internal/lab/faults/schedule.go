package faults

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// Schedule holds the faults of one process. It is safe for concurrent use.
type Schedule struct {
	faults        []Fault
	traceDuration time.Duration
	start         atomic.Pointer[time.Time]
}

// NewSchedule keeps the faults whose target includes process. None is active before SetStart.
func NewSchedule(list []Fault, process Target, traceDuration time.Duration) *Schedule {
	own := slices.DeleteFunc(slices.Clone(list), func(fault Fault) bool { return !fault.Target.Includes(process) })
	return &Schedule{faults: own, traceDuration: traceDuration}
}

// SetStart fixes the instant of the trace's offset 0, which may be in the past or the future.
// Package hostclock passes an instant between processes.
func (s *Schedule) SetStart(start time.Time) { s.start.Store(&start) }

// Contains reports whether the process has a fault with action at any time.
func (s *Schedule) Contains(action Action) bool {
	return slices.ContainsFunc(s.faults, func(fault Fault) bool { return fault.Action == action })
}

// ListActive yields each fault with action that is active now, and how long it remains so.
func (s *Schedule) ListActive(action Action) iter.Seq2[*Fault, time.Duration] {
	return func(yield func(*Fault, time.Duration) bool) {
		traceStart := s.start.Load()
		if traceStart == nil || len(s.faults) == 0 {
			return
		}
		offset := time.Since(*traceStart)
		for index := range s.faults {
			fault := &s.faults[index]
			start, end := fault.GetInterval(s.traceDuration)
			if fault.Action == action && start <= offset && offset < end && !yield(fault, end-offset) {
				return
			}
		}
	}
}

// IsActive reports whether fault is active now, whatever its target.
func (s *Schedule) IsActive(fault *Fault) bool {
	traceStart := s.start.Load()
	return traceStart != nil && fault.IsActive(time.Since(*traceStart), s.traceDuration)
}

// GetRemainingTime returns the longest time that an active fault with action remains so, or 0.
func (s *Schedule) GetRemainingTime(action Action) (longest time.Duration) {
	for _, remaining := range s.ListActive(action) {
		longest = max(longest, remaining)
	}
	return longest
}

// GetSlowFactor returns the product of the factors of the active Slow faults, or 1.
func (s *Schedule) GetSlowFactor() float64 {
	factor := 1.0
	for fault := range s.ListActive(Slow) {
		factor *= fault.Factor * max(1+fault.Noise*rand.NormFloat64(), 0)
	}
	return factor
}

// ListTransitions returns the offsets at which any of the process's faults starts or ends, ascending.
func (s *Schedule) ListTransitions() []time.Duration {
	var offsets []time.Duration
	for index := range s.faults {
		start, end := s.faults[index].GetInterval(s.traceDuration)
		offsets = append(offsets, start, end)
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}
