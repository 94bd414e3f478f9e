package statuspage

import (
	"cmp"
	"net/http"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

// maxJobsPerLabel keeps the frequent certified jobs from displacing the unusual ones.
const maxJobsPerLabel = 3

// recentJob is a job with the status of its outcome or the reason of its extension.
type recentJob struct {
	JobID  string `json:"job_id"`
	Label  string `json:"label"`
	TimeMs uint64 `json:"time_ms"`

	id     record.JobID
	height uint64
	epoch  uint32
}

// recentJobs holds the newest jobs of each device owner and label since the seat's start, however old they are.
type recentJobs struct {
	mutex  sync.Mutex
	owners [record.OwnerCount]map[string]*[maxJobsPerLabel]recentJob // newest first; guarded by mutex
}

func (r *recentJobs) addLocked(checkpoint *record.Checkpoint, id record.JobID, label string) {
	labels := &r.owners[id.Device.Owner]
	if *labels == nil {
		*labels = map[string]*[maxJobsPerLabel]recentJob{}
	}
	jobs := (*labels)[label]
	if jobs == nil {
		jobs = new([maxJobsPerLabel]recentJob)
		(*labels)[label] = jobs
	}
	if jobs[0].id != id {
		copy(jobs[1:], jobs[:])
		jobs[0] = recentJob{Label: label, TimeMs: checkpoint.WallTimeMs, id: id, height: checkpoint.Height, epoch: checkpoint.Epoch}
	}
}

// NotifyEntry reports an entry that was appended to the ledger. It never waits for a request.
func (p *Page) NotifyEntry(entry *record.LedgerEntry) {
	p.slowest.addEntry(entry, uint64(p.recordFinalTime(&entry.Checkpoint)))
	p.recent.mutex.Lock()
	defer p.recent.mutex.Unlock()
	for _, item := range entry.Records {
		switch item := item.(type) {
		case *record.Outcome:
			p.recent.addLocked(&entry.Checkpoint, item.JobID, describeOutcome(item))
		case *record.Extension:
			p.recent.addLocked(&entry.Checkpoint, item.JobID, item.Reason.String())
		case *record.Evidence:
			p.evidence.isStale.Store(true)
		}
	}
}

func (r *recentJobs) listJobs(mayRead readPermission) (listed []recentJob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for owner, labels := range r.owners {
		for _, jobs := range labels {
			for _, job := range jobs {
				if mayRead(record.Owner(owner), job.epoch) {
					listed = append(listed, job)
				}
			}
		}
	}
	return listed
}

// serveRecentJobs lists the slowest recent jobs, and the newest of each outcome status and extension reason.
func (p *Page) serveRecentJobs(_ *http.Request, mayRead readPermission) (any, int, error) {
	candidates := p.recent.listJobs(mayRead)
	slices.SortStableFunc(candidates, func(a, b recentJob) int {
		return cmp.Or(cmp.Compare(a.Label, b.Label), cmp.Compare(b.height, a.height))
	})
	jobs, labelCounts := []recentJob{}, map[string]int{}
	for _, job := range candidates {
		if labelCounts[job.Label]++; job.height > 0 && labelCounts[job.Label] <= maxJobsPerLabel {
			job.JobID = p.config.Manifest.FindEpoch(job.epoch).FormatJobID(job.id)
			jobs = append(jobs, job)
		}
	}
	slowest := p.slowest.listJobs(mayRead)
	for index := range slowest {
		slowest[index].JobID = p.config.Manifest.FindEpoch(slowest[index].epoch).FormatJobID(slowest[index].id)
	}
	return map[string]any{"slowest": slowest, "newest": jobs}, http.StatusOK, nil
}
