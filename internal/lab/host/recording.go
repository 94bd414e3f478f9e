package host

import (
	"cmp"

	"github.com/kaldmark-port/tallyport/internal/lab/phases"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

const portJobsPerSecondPerWorker = 50

// startRecording precedes the start of the nodes, which add their spans to the recording.
func (h *Host) startRecording(layout *localcluster.Layout) (err error) {
	config := phases.Config{Options: h.Phases, OutputDirectory: h.OutputDirectory, Name: phases.HostName, Layout: layout, TraceDuration: h.TraceDuration}
	config.JobCount = cmp.Or(h.JobCount, int(portJobsPerSecondPerWorker*float64(len(layout.ListWorkers()))*h.TraceDuration.Seconds()))
	for _, supervised := range h.nodes {
		config.Nodes = append(config.Nodes, supervised.GetName())
	}
	h.recording, err = phases.Start(config)
	return err
}
