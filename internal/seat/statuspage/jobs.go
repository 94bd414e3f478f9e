package statuspage

import (
	"net/http"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxRecentHeights is how far back the list of recent jobs looks.
	maxRecentHeights = 1000
	// maxJobsPerLabel keeps the frequent certified jobs from displacing the unusual ones.
	maxJobsPerLabel = 3
)

// recentJob is a job with the status of its outcome or the reason of its extension.
type recentJob struct {
	JobID string `json:"job_id"`
	Label string `json:"label"`
}

// serveRecentJobs lists the newest jobs of each outcome status and extension reason.
func (p *Page) serveRecentJobs(writer http.ResponseWriter, request *http.Request, mayRead readPermission) {
	jobs, labelCounts := []recentJob{}, map[string]int{}
	addJob := func(jobID record.JobID, label string) {
		if mayRead(jobID.Device.Owner) && labelCounts[label] < maxJobsPerLabel {
			labelCounts[label]++
			jobs = append(jobs, recentJob{p.config.Manifest.FormatJobID(jobID), label})
		}
	}
	lastHeight := p.config.Ledger.GetLastHeight()
	for depth := range min(lastHeight, maxRecentHeights) {
		entry, err := p.config.Ledger.ReadEntry(lastHeight - depth)
		if err != nil || request.Context().Err() != nil {
			break // The list ends at a gap or a pruned height.
		}
		for _, item := range slices.Backward(entry.Records) {
			switch item := item.(type) {
			case *record.Outcome:
				addJob(item.JobID, item.Status.String())
			case *record.Extension:
				addJob(item.JobID, item.Reason.String())
			}
		}
	}
	operator.WriteJSON(writer, jobs)
}
