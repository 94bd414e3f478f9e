// Package node runs the product's seat or worker inside the lab's binary, with the faults that act
// inside a process, and measures it.
//
// A node takes no command. It reads its Plan once, and then the start time once that file exists.
// Its measurements go to files that survive SIGKILL, and that a restarted node continues.
package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/hostclock"
)

const (
	countersExtension = ".counters"
	samplesExtension  = ".samples"
	runsExtension     = ".runs"
)

// Plan is what all nodes of one machine are given.
type Plan struct {
	FormatVersion    int            `json:"format_version"`
	ClusterDirectory string         `json:"cluster_directory"`
	Faults           []faults.Fault `json:"faults"`
	TraceDuration    time.Duration  `json:"trace_duration_ns"`
	// ProfileDirectory, if set, receives CPU and heap profiles of each seat and of worker:0:0.
	ProfileDirectory string `json:"profile_directory"`
	// TransferOnly makes each worker a bare receiver of package transfer.
	TransferOnly bool `json:"transfer_only"`
	// Names lists the machine's nodes.
	Names []string `json:"names"`
}

// State is the directory that holds a machine's plan, start time and measurements.
type State string

func (s State) getPath(name string) string {
	return filepath.Join(string(s), strings.ReplaceAll(name, ":", "-"))
}

// WritePlan stores plan, and removes any earlier start time.
func (s State) WritePlan(plan Plan) error {
	plan.FormatVersion = history.FormatVersion
	return errors.Join(history.WriteJSON(s.getPath("plan.json"), plan), os.RemoveAll(s.getPath("start")))
}

// ReadPlan returns the stored plan.
func (s State) ReadPlan() (plan Plan, err error) {
	err = history.ReadJSON(s.getPath("plan.json"), &plan, &plan.FormatVersion)
	return plan, err
}

// WriteStart publishes the instant of the trace's offset 0. A running node sees it within StartNotice.
func (s State) WriteStart(start time.Time) error {
	reading := hostclock.Now() + time.Until(start)
	return config.ReplaceFile(s.getPath("start"), strconv.AppendInt(nil, int64(reading), 10), 0o644)
}

// readStart returns the zero time if no start is published yet.
func (s State) readStart() time.Time {
	content, _ := os.ReadFile(s.getPath("start"))
	reading, err := strconv.ParseInt(string(content), 10, 64)
	if err != nil {
		return time.Time{}
	}
	return hostclock.ConvertToTime(time.Duration(reading))
}

// OpenCounters opens the counters of the process with name.
func (s State) OpenCounters(name string) (*counters.File, error) {
	return counters.Open(s.getPath(name + countersExtension))
}

// AppendLine appends value, as one line of JSON, to the file with name.
func (s State) AppendLine(name string, value any) error {
	file, err := os.OpenFile(s.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(value), file.Close())
}

// ReadLines returns the values that AppendLine stored, less any line that a crash has cut.
func ReadLines[T any](s State, name string) (values []T, err error) {
	content, err := os.ReadFile(s.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(content) {
		if value := new(T); json.Unmarshal(line, value) == nil {
			values = append(values, *value)
		}
	}
	return values, err
}

// ReadNode returns the measurements of the process with name, which may be running.
func (s State) ReadNode(name string) (history.Node, error) {
	values, countersErr := counters.Read(s.getPath(name + countersExtension))
	samples, samplesErr := ReadLines[history.Sample](s, name+samplesExtension)
	runs, runsErr := ReadLines[history.Run](s, name+runsExtension)
	return history.Node{Name: name, Counters: values, Samples: samples, Runs: runs}, errors.Join(countersErr, samplesErr, runsErr)
}

// SleepUntil returns false if ctx ends before instant.
func SleepUntil(ctx context.Context, instant time.Time) bool {
	select {
	case <-time.After(time.Until(instant)):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
