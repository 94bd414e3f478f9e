package phases

import (
	"fmt"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
)

// LoadRecording is the recording of a load process, with the tracer for its clients. A nil one records nothing.
type LoadRecording struct {
	recording *Recording
	tracer    Tracer
	stopOnce  sync.Once
}

// StartLoad begins the recording of one shard, and sets config's Name and Nodes. The caller must call Stop.
func StartLoad(config Config, shard int) (*LoadRecording, error) {
	config.Name, config.Nodes = fmt.Sprint("load-", shard), []string{fmt.Sprint("load:", shard)}
	recording, err := Start(config)
	if err != nil {
		return nil, err
	}
	tracer, err := OpenTracer(config.OutputDirectory, config.Name, config.Nodes[0])
	if err != nil {
		recording.Stop()
		return nil, err
	}
	return &LoadRecording{recording: recording, tracer: tracer}, nil
}

// GetExporter returns the value for client.Options.Tracer.
func (l *LoadRecording) GetExporter() jobtrace.Exporter {
	if l == nil {
		return nil
	}
	return l.tracer.GetExporter()
}

// SetStart stores the instant of the trace's offset 0. Earlier jobs belong to the warm-up.
func (l *LoadRecording) SetStart(start time.Time) error {
	if l == nil {
		return nil
	}
	stored := l.recording.header
	stored.StartNs = start.Add(stored.ClockSkew).UnixNano()
	return writeHeader(l.recording.directory, &stored)
}

// Stop writes the remaining spans and ends the recording. It may be called again.
func (l *LoadRecording) Stop() {
	if l != nil {
		l.stopOnce.Do(l.tracer.Close)
		l.recording.Stop()
	}
}
