package phases

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/record"
	"github.com/kaldmark-port/tallyport/tracing"
)

// storedRecording is what a Recording wrote.
type storedRecording struct {
	header
	directory string
	samples   []sample
	// offset moves a time near the trace's start to the reference clock.
	offset time.Duration
}

// process is a seat, a worker or a load process.
type process struct {
	name string
	// target is zero for a load process.
	target    faults.Target
	recording *storedRecording
}

// step is an event on the reference clock.
type step struct {
	kind    jobtrace.Kind
	value   int
	timeNs  int64
	process *process
}

// tracedJob holds all parties' steps of one job, in the order of their times.
type tracedJob struct {
	steps []step
	// The rest comes from the root span. offset is that of the submission in the trace, and is negative in the warm-up.
	hasRoot      bool
	owner        record.Owner
	offset, cost time.Duration
	inputBytes   int64
}

// readRecordings finds the recordings of the consortium consortiumID. One that is damaged gives a note.
func (a *analysis) readRecordings(directories []string, consortiumID string) error {
	_, err := history.VisitFiles(directories, func(path string) error {
		if filepath.Base(path) != headerFileName {
			return nil
		}
		stored := &storedRecording{directory: filepath.Dir(path)}
		content, err := os.ReadFile(filepath.Join(stored.directory, samplesFileName))
		if err == nil {
			stored.header, err = readHeader(stored.directory)
		}
		if err != nil {
			a.addNote("a recording is left out: %v", err)
		} else if stored.ConsortiumID == consortiumID {
			a.recordings = append(a.recordings, stored)
		}
		for line := range bytes.Lines(content) {
			var next sample
			if json.Unmarshal(line, &next) == nil { // A crash may have cut the line.
				stored.samples = append(stored.samples, next)
			}
		}
		return nil
	})
	return err
}

// selectReference returns the seat whose machine has answered the most recordings.
func selectReference(recordings []*storedRecording) record.Owner {
	var counts [record.OwnerCount]int
	for _, stored := range recordings {
		for seat := range record.Owner(record.OwnerCount) {
			if _, _, found := estimateOffset(stored.samples, seat, 0); found {
				counts[seat]++
			}
		}
	}
	return record.Owner(slices.Index(counts[:], slices.Max(counts[:])))
}

// readJobs returns the jobs of the sample that all recordings share, by trace ID.
func (a *analysis) readJobs() map[string]*tracedJob {
	jobs, reference, unmeasuredCount := map[string]*tracedJob{}, selectReference(a.recordings), 0
	for _, stored := range a.recordings {
		var found bool
		if stored.offset, _, found = estimateOffset(stored.samples, reference, stored.StartNs); !found {
			unmeasuredCount++
		}
		a.report.MaxClockOffsetMs = max(a.report.MaxClockOffsetMs, convertToMs(stored.offset.Abs()))
		entries, err := os.ReadDir(stored.directory)
		for _, entry := range entries {
			if path := filepath.Join(stored.directory, entry.Name()); filepath.Ext(path) == spansExtension {
				if readErr := readSpans(path, func(nodeName string, span *tracepb.Span) {
					a.addSpan(jobs, a.findProcess(nodeName, stored), reference, span)
				}); readErr != nil {
					err = fmt.Errorf("%s: %w", path, readErr)
				}
			}
		}
		if err != nil {
			a.addNote("spans are left out: %v", err)
		}
	}
	if unmeasuredCount > 0 && len(a.recordings) > 1 {
		a.addNote("%d of %d hosts and load processes got no answer from the clock of seat %d, which uses its port number over UDP, so their clocks are taken as they are", unmeasuredCount, len(a.recordings), reference)
	}
	for _, job := range jobs {
		slices.SortStableFunc(job.steps, func(first, second step) int { return cmp.Compare(first.timeNs, second.timeNs) })
	}
	return jobs
}

func (a *analysis) findProcess(name string, stored *storedRecording) *process {
	if a.processes[name] == nil {
		a.processes[name] = &process{name: name, recording: stored}
		if getRole(name) != "load" {
			_ = a.processes[name].target.UnmarshalText([]byte(name)) // Another name is the target of no fault.
		}
	}
	return a.processes[name]
}

func (a *analysis) addSpan(jobs map[string]*tracedJob, source *process, reference record.Owner, span *tracepb.Span) {
	var digest record.Digest
	if copy(digest[:], span.TraceId); !jobtrace.IsSampled(digest, a.report.SampleRatio) {
		return
	}
	job := jobs[string(span.TraceId)]
	if job == nil {
		job = new(tracedJob)
		jobs[string(span.TraceId)] = job
	}
	startNs := int64(span.StartTimeUnixNano)
	offset, maxError, _ := estimateOffset(source.recording.samples, reference, startNs)
	for _, event := range span.Events {
		value := int(findAttribute(event.Attributes, tracing.ValueKey).GetIntValue())
		job.steps = append(job.steps, step{jobtrace.ParseKind(event.Name), value, int64(event.TimeUnixNano) + int64(offset), source})
	}
	a.report.MaxClockErrorMs = max(a.report.MaxClockErrorMs, convertToMs(maxError))
	if len(span.ParentSpanId) == 0 && source.recording.StartNs != 0 {
		getNumber := func(key string) int64 { return findAttribute(span.Attributes, key).GetIntValue() }
		job.hasRoot, job.owner, job.inputBytes = true, record.Owner(getNumber(tracing.OwnerKey)), getNumber(tracing.InputBytesKey)
		job.offset, job.cost = time.Duration(startNs-source.recording.StartNs), time.Duration(getNumber(tracing.CostMsKey))*time.Millisecond
	}
}

// findAttribute returns nil, whose getters give zero, if key is absent.
func findAttribute(attributes []*commonpb.KeyValue, key string) *commonpb.AnyValue {
	for _, attribute := range attributes {
		if attribute.Key == key {
			return attribute.Value
		}
	}
	return nil
}
