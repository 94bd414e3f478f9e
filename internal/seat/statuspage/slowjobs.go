package statuspage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	maxSlowJobsPerRanking = 5
	slowJobMinuteCount    = int(recentTime/time.Minute) + 1
)

// slowJob has a job's times to the outcome.
type slowJob struct {
	recentJob
	CostMs            int64 `json:"cost_ms"`
	SinceCaptureMs    int64 `json:"since_capture_ms"`
	SinceAssignmentMs int64 `json:"since_assignment_ms"`
}

// ranking orders jobs by their time beyond the cost.
type ranking int

const (
	// byCapture includes the wait before the assignment. It has one job for each device, so that a wrong clock hides no other device.
	byCapture ranking = iota
	// byAssignment depends on no device's clock.
	byAssignment
	rankingCount
)

func (r ranking) getDelayMs(job *slowJob) int64 {
	if r == byCapture {
		return job.SinceCaptureMs - job.CostMs
	}
	return job.SinceAssignmentMs - job.CostMs
}

type openJob struct {
	captureTimeMs, assignedAtMs uint64
	costMs                      uint32
}

// slowMinute holds the slowest jobs that ended in one minute, by device owner and ranking, slowest first.
type slowMinute struct {
	minute uint64
	jobs   [record.OwnerCount][rankingCount][]slowJob
}

// slowJobs ranks the jobs of the last recentTime.
type slowJobs struct {
	mutex sync.Mutex
	// open is bounded by the log's open jobs. It is guarded by mutex, like the rest.
	open       map[record.JobID]openJob
	lastHeight uint64
	minutes    [slowJobMinuteCount]slowMinute
}

func (s *slowJobs) addEntry(entry *record.LedgerEntry, finalTimeMs uint64) {
	checkpoint := &entry.Checkpoint
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.open == nil || checkpoint.Height != s.lastHeight+1 {
		s.open = map[record.JobID]openJob{} // The skipped heights may have their outcomes.
	}
	s.lastHeight = checkpoint.Height
	minute := finalTimeMs / uint64(time.Minute.Milliseconds())
	current := &s.minutes[minute%uint64(len(s.minutes))]
	if current.minute != minute {
		*current = slowMinute{minute: minute}
	}
	for _, item := range entry.Records {
		switch item := item.(type) {
		case *record.Assignment:
			s.open[item.Request.JobID] = openJob{item.Request.CaptureTimeMs, finalTimeMs, item.Request.CostMs}
		case *record.Outcome:
			if job, found := s.open[item.JobID]; found {
				delete(s.open, item.JobID)
				current.addJob(job, item, checkpoint.Epoch, finalTimeMs)
			}
		}
	}
}

func (m *slowMinute) addJob(job openJob, outcome *record.Outcome, epoch uint32, finalTimeMs uint64) {
	ended := slowJob{
		recentJob: recentJob{Label: describeOutcome(outcome), TimeMs: finalTimeMs, id: outcome.JobID, epoch: epoch},
		CostMs:    int64(job.costMs), SinceAssignmentMs: max(int64(finalTimeMs-job.assignedAtMs), 0),
	}
	if ended.SinceCaptureMs = ended.SinceAssignmentMs; job.captureTimeMs != 0 && job.captureTimeMs < job.assignedAtMs {
		ended.SinceCaptureMs += int64(job.assignedAtMs - job.captureTimeMs)
	}
	for order := range rankingCount {
		ranked := &m.jobs[outcome.JobID.Device.Owner][order]
		*ranked = order.addJob(*ranked, &ended)
	}
}

// addJob returns ranked with job, if that is slow enough.
func (r ranking) addJob(ranked []slowJob, job *slowJob) []slowJob {
	index := len(ranked)
	for index > 0 && r.getDelayMs(&ranked[index-1]) < r.getDelayMs(job) {
		index--
	}
	if index == maxSlowJobsPerRanking {
		return ranked
	}
	if same := slices.IndexFunc(ranked, func(other slowJob) bool { return r == byCapture && other.id.Device == job.id.Device }); same >= index {
		ranked = slices.Delete(ranked, same, same+1)
	} else if same >= 0 {
		return ranked
	}
	ranked = slices.Insert(ranked, index, *job)
	return ranked[:min(len(ranked), maxSlowJobsPerRanking)]
}

// listJobs returns the readable jobs that lead either ranking, in the order of byCapture.
func (s *slowJobs) listJobs(mayRead readPermission) []slowJob {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listed := []slowJob{}
	for order := range rankingCount {
		var ranked []slowJob
		for minute := range s.minutes {
			for owner := range record.Owner(record.OwnerCount) {
				for _, job := range s.minutes[minute].jobs[owner][order] {
					if mayRead(owner, job.epoch) && time.Since(time.UnixMilli(int64(job.TimeMs))) < recentTime {
						ranked = order.addJob(ranked, &job)
					}
				}
			}
		}
		listed = append(listed, slices.DeleteFunc(ranked, func(job slowJob) bool { return slices.Contains(listed, job) })...)
	}
	slices.SortStableFunc(listed, func(a, b slowJob) int { return cmp.Compare(byCapture.getDelayMs(&b), byCapture.getDelayMs(&a)) })
	return listed
}
