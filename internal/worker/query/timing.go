package query

import (
	"encoding/json"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

// timingsPerGeneration gives a worker of the port at least two minutes of tasks, in under 2 MiB.
const timingsPerGeneration = 20_000

// Timing divides the time that a worker spent on one task. A stage that the task did not finish lasts until its end.
type Timing struct {
	// InputMs is the time from the task's arrival to the verified input, QueueMs that until the run's
	// start, and ComputeMs that until its end.
	InputMs   uint32 `json:"input_ms"`
	QueueMs   uint32 `json:"queue_ms"`
	ComputeMs uint32 `json:"compute_ms"`
	// FinishedStageCount is 0 to 3.
	FinishedStageCount uint8 `json:"finished_stage_count"`
}

type timingEntry struct {
	requestDigest record.Digest
	timing        Timing
}

// TimingLog holds the timings of a worker's newest tasks. The zero value is empty. It is safe for concurrent use.
type TimingLog struct {
	mutex sync.Mutex
	// Entries never change, so a search needs mutex only to read these two slices.
	previous, current []timingEntry
}

// Add records the timing of a task that has ended.
func (l *TimingLog) Add(requestDigest record.Digest, timing Timing) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.current) == timingsPerGeneration {
		l.previous, l.current = l.current, nil
	}
	l.current = append(l.current, timingEntry{requestDigest, timing})
}

func (l *TimingLog) answerQuery(requestDigest record.Digest) (uint8, []byte) {
	l.mutex.Lock()
	generations := [...][]timingEntry{l.current, l.previous}
	l.mutex.Unlock()
	for _, entries := range generations {
		for _, entry := range slices.Backward(entries) {
			if entry.requestDigest == requestDigest {
				body, _ := json.Marshal(entry.timing) // Integers always encode.
				return kindFound, body
			}
		}
	}
	return kindAbsent, nil
}
