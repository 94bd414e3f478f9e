package statuspage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// The ledger has no index of votes, so the timeline reads the heights from the assignment until
	// lateVoteWindowMs after the outcome, and at most maxVoteSearchHeights of them.
	lateVoteWindowMs     = 2000
	maxVoteSearchHeights = 20_000
)

// timeline is what the ledger, this seat and its workers know about one job, in wall time.
type timeline struct {
	JobID         string        `json:"job_id"`
	Kernel        string        `json:"kernel"`
	KernelVersion uint16        `json:"kernel_version"`
	Parameters    string        `json:"parameters"`
	InputSHA256   record.Digest `json:"input_sha256"`
	CostMs        uint32        `json:"cost_ms"`
	InputBytes    uint32        `json:"input_bytes"`
	Reference     string        `json:"reference"`
	// TimeMs is the Unix time of the first event.
	TimeMs int64   `json:"time_ms"`
	Events []event `json:"events"`
	// WaitMs is the offset of the outcome's delivery, or else of the outcome. It is nil for an open job.
	WaitMs *int64 `json:"wait_ms"`
	// IsEstimated reports that a record has its checkpoint's wall time, and not the time at which it became final.
	IsEstimated bool `json:"estimated"`
	// Relay is empty if the job has none.
	Relay string `json:"relay"`
	// OwnWorkers lists the job's workers that belong to this seat's owner.
	OwnWorkers []workerTiming `json:"own_workers"`
	// Outages lists those of the device owner's workers around the job. A paused relay that the device left records no step.
	Outages []workerOutage `json:"outages"`
	// Incomplete reports that events may be missing.
	Incomplete bool `json:"incomplete"`
}

type event struct {
	// Kind is capture, released, hedged, the name of a jobtrace.Kind, or that of a record: assignment, extension, vote or outcome.
	Kind string `json:"kind"`
	// Height is 0 unless the event is a record.
	Height   uint64 `json:"height,omitempty"`
	OffsetMs int64  `json:"offset_ms"`
	// Detail is the entry seat, the extension's reason, the vote's relation to the outcome, or the status.
	Detail  string   `json:"detail"`
	Workers []string `json:"workers,omitempty"`
	Output  string   `json:"output,omitempty"`
	// Causes names the machines that gave rise to an extension.
	Causes []string `json:"causes,omitempty"`

	recordIndex uint32
	unixMs      int64
}

var (
	errOtherOwner = errors.New("a device or reader may read only the jobs of its own owner")
	errJobAbsent  = errors.New("this seat's ledger lacks the job: the ID is unused, archived, or not yet backfilled")
)

func (p *Page) serveTimeline(request *http.Request, mayRead readPermission) (any, int, error) {
	idText, evidenceKey := request.FormValue("job_id"), request.FormValue("evidence")
	jobID, err := p.config.Manifest.ParseJobIDInAnyEpoch(idText)
	if evidenceKey != "" {
		jobID, err = p.findEvidenceJob(evidenceKey)
	}
	if err != nil {
		return nil, http.StatusBadRequest, err
	}
	if !mayRead(jobID.Device.Owner, p.config.Manifest.GetLatest().Epoch) {
		return nil, http.StatusForbidden, errOtherOwner
	}
	switch job, err := p.config.Ledger.FindJob(jobID); {
	case errors.Is(err, ledger.ErrNotFound):
		return nil, http.StatusNotFound, errJobAbsent
	case err != nil:
		return nil, http.StatusInternalServerError, err
	case !mayRead(jobID.Device.Owner, job.Ack.Checkpoint.Checkpoint.Epoch):
		return nil, http.StatusForbidden, errOtherOwner
	case evidenceKey == "" && !strings.HasPrefix(idText, p.getOwnerName(job.Ack.Checkpoint.Checkpoint.Epoch, jobID.Device.Owner)+"/"):
		return nil, http.StatusNotFound, errJobAbsent // The job is that of another holder of the seat.
	default:
		return p.buildTimeline(request.Context(), job), http.StatusOK, nil
	}
}

// describeOutcome returns the status, or "rejected" for a certified rejection of the input.
func describeOutcome(outcome *record.Outcome) string {
	if record.FindRejection(outcome.Output) != nil {
		return "rejected"
	}
	return outcome.Status.String()
}

func (p *Page) buildTimeline(ctx context.Context, job *ledger.Job) *timeline {
	assignment, assigned := job.Ack.Record, &job.Ack.Checkpoint.Checkpoint
	request := &assignment.Request
	requestDigest := p.config.Manifest.ID().Hash(request)
	result := &timeline{
		JobID: p.config.Manifest.FindEpoch(assigned.Epoch).FormatJobID(request.JobID), Kernel: request.Kernel, CostMs: request.CostMs,
		KernelVersion: request.KernelVersion, Parameters: request.Parameters, InputSHA256: request.InputDigest,
		InputBytes: request.InputBytes, Reference: request.Reference, OwnWorkers: p.fetchTimings(ctx, job, requestDigest),
	}
	if assignment.Relay != nil {
		result.Relay = p.formatWorker(assigned.Epoch, assignment.Relay.Worker)
	}
	p.addRecords(ctx, result, job)
	result.Events = append(result.Events, p.listSeatEvents(requestDigest)...)
	for _, worker := range result.OwnWorkers {
		result.Events = slices.Concat(result.Events, convertSteps(worker.Worker, worker.steps), p.convertRelaySteps(worker.Worker, assigned.Epoch, worker.steps))
	}
	result.Events = p.outages.dropMissedDeliveries(result.Events, int64(assigned.WallTimeMs))
	result.arrangeEvents(request.CaptureTimeMs)
	result.Outages = slices.DeleteFunc(p.outages.listDuring(result.TimeMs, result.Events[len(result.Events)-1].unixMs), func(outage workerOutage) bool {
		return !strings.HasPrefix(outage.Worker, p.getOwnerName(assigned.Epoch, request.JobID.Device.Owner)+"/")
	})
	return result
}

// addRecords adds the ledger's records of job to result, in log order.
func (p *Page) addRecords(ctx context.Context, result *timeline, job *ledger.Job) {
	assignment, assigned := job.Ack.Record, &job.Ack.Checkpoint.Checkpoint
	addEvent := func(inclusion record.Inclusion, next event) {
		unixMs, isMeasured := p.findFinalTime(&inclusion.Checkpoint.Checkpoint)
		next.Height, next.recordIndex, next.unixMs = inclusion.Checkpoint.Checkpoint.Height, inclusion.Index, unixMs
		result.Events, result.IsEstimated = append(result.Events, next), result.IsEstimated || !isMeasured
	}
	addEvent(job.Ack.Inclusion, event{Kind: "assignment", Detail: "entered at " + p.getOwnerName(assigned.Epoch, assignment.EntrySeat), Workers: p.formatReplicas(assigned.Epoch, assignment.Replicas)})
	votes, isComplete := p.findVotes(ctx, job)
	for index, causes := range findExtensionCauses(job, votes, listRelayVoters(result.OwnWorkers)) {
		extension := &job.Extensions[index]
		addEvent(extension.Inclusion, event{
			Kind: "extension", Detail: extension.Record.Reason.String(), Causes: p.describeCauses(job, extension, causes),
			Workers: p.formatReplicas(extension.Checkpoint.Checkpoint.Epoch, extension.Record.Replicas),
		})
	}
	if job.Certificate != nil {
		outcome := job.Certificate.Outcome
		addEvent(outcome.Inclusion, event{Kind: "outcome", Detail: describeOutcome(outcome.Record), Output: string(outcome.Record.Output)})
	}
	for _, vote := range votes {
		addEvent(vote.inclusion, p.describeVote(job, vote))
	}
	result.Incomplete = job.Incomplete || !isComplete
	slices.SortFunc(result.Events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.recordIndex, b.recordIndex))
	})
}

// loggedVote is a vote with the checkpoint and index of its record.
type loggedVote struct {
	record.Vote
	inclusion record.Inclusion
}

// findVotes returns each owner's first vote for job, and whether it read all heights of the window.
func (p *Page) findVotes(ctx context.Context, job *ledger.Job) (votes []loggedVote, isComplete bool) {
	requestDigest := p.config.Manifest.ID().Hash(&job.Ack.Record.Request)
	firstHeight := job.Ack.Checkpoint.Checkpoint.Height
	heights := ledger.Range{First: firstHeight, Last: firstHeight + maxVoteSearchHeights}
	var hasVoted [record.OwnerCount]bool
	for entry, err := range p.config.Ledger.ReadRange(heights) {
		if err != nil || ctx.Err() != nil || entry.Checkpoint.Height == heights.Last {
			return votes, false
		}
		if job.Certificate != nil && entry.Checkpoint.ClockMs > job.Certificate.Outcome.Checkpoint.Checkpoint.ClockMs+lateVoteWindowMs {
			break
		}
		for recordIndex, item := range entry.Records {
			if vote, found := p.readVote(item, requestDigest, job.Certificate, votes); found && !hasVoted[vote.Worker.Owner] {
				hasVoted[vote.Worker.Owner] = true
				votes = append(votes, loggedVote{vote, record.Inclusion{Checkpoint: &entry.SignedCheckpoint, Index: uint32(recordIndex)}})
			}
		}
	}
	return votes, true
}

// readVote returns the first vote in item for requestDigest. Its output may be that of an earlier vote.
func (p *Page) readVote(item record.Record, requestDigest record.Digest, proof *record.Certificate, earlier []loggedVote) (vote record.Vote, found bool) {
	switch item := item.(type) {
	case *record.CountedVote:
		if item.RequestDigest != requestDigest {
			return vote, false
		}
		vote = record.Vote{RequestDigest: requestDigest, Worker: item.Worker, Output: item.Output}
		if index := slices.IndexFunc(earlier, func(other loggedVote) bool { return item.IsFor(p.config.Manifest.ID(), other.Output) }); index >= 0 {
			vote.Output = earlier[index].Output
		} else if proof != nil && item.IsFor(p.config.Manifest.ID(), proof.Outcome.Record.Output) {
			vote.Output = proof.Outcome.Record.Output // No vote's record holds a large output.
		}
		return vote, true
	case *record.VoteBatch:
		if index := slices.IndexFunc(item.Votes, func(vote record.Vote) bool { return vote.RequestDigest == requestDigest }); index >= 0 {
			return item.Votes[index], true
		}
	}
	return vote, false
}

// describeVote leaves out an output that the outcome's event shows.
func (p *Page) describeVote(job *ledger.Job, vote loggedVote) event {
	described := event{Kind: "vote", Workers: []string{p.formatWorker(vote.inclusion.Checkpoint.Checkpoint.Epoch, vote.Worker)}, Output: string(vote.Output)}
	if job.Certificate == nil || job.Certificate.Outcome.Record.Status != record.StatusCertified {
		return described
	}
	described.Detail = "contradicts"
	if bytes.Equal(vote.Output, job.Certificate.Outcome.Record.Output) {
		described.Detail, described.Output = "agrees", ""
	}
	return described
}

func (p *Page) getOwnerName(epoch uint32, owner record.Owner) string {
	return p.config.Manifest.FindEpoch(epoch).Owners[owner].Name
}

func (p *Page) formatWorker(epoch uint32, worker record.WorkerID) string {
	if workers := p.config.ListWorkers(worker.Owner); int(worker.Index) < len(workers) && epoch >= p.config.Manifest.GetLatest().GetJoinEpoch(worker.Owner) {
		return p.getOwnerName(epoch, worker.Owner) + "/" + workers[worker.Index].Name
	}
	return fmt.Sprintf("%s/%d", p.getOwnerName(epoch, worker.Owner), worker.Index)
}

func (p *Page) formatReplicas(epoch uint32, replicas []record.Endpoint) (names []string) {
	for _, replica := range replicas {
		names = append(names, p.formatWorker(epoch, replica.Worker))
	}
	return names
}
