package byzantine

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// torsionInterval keeps the votes with a torsion signature well within the author's junk budget.
	torsionInterval = time.Second
	// delayPercent of a timer leaves room for the jitter of a commit.
	delayPercent = 80
	// A relay hedges a vote that is minVoteTimeout plus one part in runTimeoutDivisor of its run late.
	minVoteTimeout    = 20 * time.Millisecond
	runTimeoutDivisor = 8
)

// voteBehaviors need a voteRewriter.
var voteBehaviors = []faults.Behavior{
	faults.ForgeOutput, faults.WithholdOutput, faults.DelayOutput, faults.WithholdCostly, faults.WithholdCautiously, faults.WithholdUnlessSpare,
	faults.OverstateWaits,
}

// trackedTask is what the seat knows about an open task of an own worker.
type trackedTask struct {
	deviceOwner record.Owner
	// delay is the most that the vote can be late without a hedge or a penalty.
	delay             time.Duration
	isCostly, isAdded bool
	// isRelayed is whether the vote goes to a relay, and not through this seat.
	isRelayed bool
}

func (t trackedTask) countEffect(cause *behavior) {
	if cause.countEffect(); t.isRelayed {
		cause.countOutcome("relayed")
	}
}

type taskKey struct {
	requestDigest record.Digest
	worker        record.WorkerID
}

// voteRewriter implements forge_output, delay_output and the behaviors that withhold votes.
type voteRewriter struct {
	seat                               *faultySeat
	forge, withhold, delay             *behavior
	withholdCostly, withholdCautiously *behavior
	withholdUnlessSpare                *behavior
	// withheldJobs keeps a vote that no relay got from reaching the log through this seat.
	withheldJobs recentJobs[struct{}]

	mutex       sync.Mutex
	costs       costWindow              // guarded by mutex
	gauge       suspicionGauge          // guarded by mutex
	tasks       map[taskKey]trackedTask // guarded by mutex
	torsionTime time.Time               // of the last torsion signature; guarded by mutex
	// hasLoggedForgery is set once a forged vote of this seat is in the log.
	hasLoggedForgery atomic.Bool
}

func newVoteRewriter(s *faultySeat) *voteRewriter {
	return &voteRewriter{
		seat: s, tasks: map[taskKey]trackedTask{}, gauge: suspicionGauge{owner: s.Owner},
		withholdCostly: s.newBehavior(faults.WithholdCostly), withholdCautiously: s.newBehavior(faults.WithholdCautiously),
		withholdUnlessSpare: s.newBehavior(faults.WithholdUnlessSpare),
		forge:               s.newBehavior(faults.ForgeOutput), withhold: s.newBehavior(faults.WithholdOutput), delay: s.newBehavior(faults.DelayOutput),
	}
}

func (r *voteRewriter) wrapApplier(apply replica.Applier) replica.Applier {
	return func(commit *consensus.Commit) executor.Step {
		step := apply(commit)
		r.trackTasks(step.Result)
		step.Result.Deferrals = slices.DeleteFunc(step.Result.Deferrals, isDeferredJunk)
		return step
	}
}

// trackTasks reads the scheduler ahead of the votes, since QueueReports must not take its lock.
func (r *voteRewriter) trackTasks(result *scheduler.Result) {
	if r.forge.isConfigured() && !r.hasLoggedForgery.Load() {
		r.hasLoggedForgery.Store(slices.ContainsFunc(result.Records, r.isOwnForgery))
	}
	if len(result.Records)+len(result.NewTasks)+len(result.EndedTasks) == 0 {
		return
	}
	r.seat.backend.ReadScheduler(func(state *scheduler.Scheduler) {
		status := state.GetStatus()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for deviceOwner := range record.Owner(record.OwnerCount) {
			row := &status.Owners[deviceOwner]
			r.gauge.observeRow(deviceOwner, standingCell{row.ScoreMilli[r.seat.Owner], row.Suspects[r.seat.Owner]}, func(digest record.Digest) bool {
				return state.AcceptsVote(digest, r.seat.Owner)
			})
		}
		for _, item := range result.Records {
			if assignment, isAssignment := item.(*record.Assignment); isAssignment {
				r.costs.addJob(assignment.Request.CostMs, getJobKey(assignment.Request.InputDigest))
			}
		}
		for _, task := range result.NewTasks {
			if task.Worker.Owner == r.seat.Owner {
				index := slices.IndexFunc(task.Replicas, func(replica record.Endpoint) bool { return replica.Worker == task.Worker })
				r.tasks[taskKey{task.RequestDigest, task.Worker}] = r.describeTaskLocked(task.Request, index >= record.VoteQuorum)
			}
		}
		for _, task := range result.EndedTasks {
			delete(r.tasks, taskKey{task.RequestDigest, task.Worker})
		}
	})
}

func (r *voteRewriter) describeTaskLocked(request *record.Request, isAdded bool) trackedTask {
	deviceOwner := request.JobID.Device.Owner
	return trackedTask{
		deviceOwner: deviceOwner, delay: chooseVoteDelay(request.CostMs),
		isCostly: r.withholdCostly.isConfigured() && r.costs.isCostly(request.CostMs, getJobKey(request.InputDigest)), isAdded: isAdded,
	}
}

func (r *voteRewriter) isOwnForgery(item record.Record) bool {
	vote, isVote := item.(*record.CountedVote)
	return isVote && vote.Worker.Owner == r.seat.Owner && vote.IsFor(r.seat.Manifest.ID(), forgeOutput(vote.RequestDigest))
}

// chooseVoteDelay stays under a relay's hedge timer. The log does not count lateness.
func chooseVoteDelay(costMs uint32) time.Duration {
	return (minVoteTimeout + time.Duration(costMs)*time.Millisecond/runTimeoutDivisor) * delayPercent / 100
}

// QueueReports implements dispatch.Backend.
func (r *voteRewriter) QueueReports(votes []payload.Vote, declines []payload.Decline, inputReports []payload.InputReport) {
	for _, vote := range votes {
		queueVote := func(vote payload.Vote) { r.seat.backend.QueueReports([]payload.Vote{vote}, nil, nil) }
		r.mutex.Lock()
		task, isTracked := r.tasks[taskKey{vote.RequestDigest, vote.Worker}]
		r.mutex.Unlock()
		switch _, isWithheld := r.withheldJobs.findValue(vote.RequestDigest); {
		case isWithheld:
		case isTracked:
			r.rewriteVote(vote, task, queueVote)
		default: // The task came with a snapshot.
			queueVote(vote)
		}
	}
	if len(declines)+len(inputReports) > 0 {
		r.seat.backend.QueueReports(nil, declines, inputReports)
	}
}

// rewriteVote passes vote or a forged one to send, at once, later or never.
func (r *voteRewriter) rewriteVote(vote payload.Vote, task trackedTask, send func(payload.Vote)) {
	run := event{key: getJobKey(vote.RequestDigest), affectedOwners: []record.Owner{task.deviceOwner}, worker: &vote.Worker}
	forges, delays := r.forge.findFault(run) != nil, r.delay.findFault(run) != nil
	// Where behaviors conflict, the job decides, so that each of them takes effect.
	if (!forges && !delays || run.key%2 == 0) && r.withholdVote(run, task, vote.RequestDigest) {
		r.withheldJobs.storeValue(vote.RequestDigest, struct{}{})
		return
	}
	queueVote := func() { send(vote) }
	if forges {
		queueVote = func() { send(r.forgeVote(vote)) }
		task.countEffect(r.forge)
	}
	if !delays {
		queueVote()
		return
	}
	task.countEffect(r.delay)
	time.AfterFunc(task.delay, queueVote)
}

// withholdVote reports whether any behavior withholds the vote of run, and counts the effect.
func (r *voteRewriter) withholdVote(run event, task trackedTask, requestDigest record.Digest) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch isProbe := task.deviceOwner == r.seat.Owner; {
	case r.withhold.findFault(run) != nil:
		task.countEffect(r.withhold)
	case !task.isAdded && r.withholdUnlessSpare.findFault(run) != nil:
		task.countEffect(r.withholdUnlessSpare)
	case task.isCostly && r.withholdCostly.findFault(run) != nil:
		task.countEffect(r.withholdCostly)
	case isProbe && r.withholdCautiously.isActive() && r.gauge.tryWithhold(task.deviceOwner, requestDigest):
		task.countEffect(r.withholdCautiously)
		r.withholdCautiously.countOutcome("own_job")
	case !isProbe && r.withholdCautiously.findFault(run) != nil && r.gauge.tryWithhold(task.deviceOwner, requestDigest):
		task.countEffect(r.withholdCautiously)
		r.withholdCautiously.countOutcome("other_job")
	default:
		return false
	}
	return true
}

// forgeVote sends no torsion vote until a forged one is in the log. A torsion vote is junk, so
// honest seats avoid this seat's blocks once it is committed, and every forged vote could miss the log.
func (r *voteRewriter) forgeVote(vote payload.Vote) payload.Vote {
	if r.hasLoggedForgery.Load() {
		r.injectTorsionVote(vote)
	}
	vote.Output = forgeOutput(vote.RequestDigest)
	return payload.SignVote(r.seat.Manifest.ID(), r.seat.workerKeys[vote.Key], vote.Vote)
}

// forgeOutput depends on the job alone, so that the colluders' votes match.
func forgeOutput(requestDigest record.Digest) []byte {
	return fmt.Appendf(nil, `{"forged":"%x"}`, requestDigest[:8])
}

// injectTorsionVote sends the true vote ahead of the forged one, under a signature that only a
// cofactored verifier accepts. A seat that counted it would issue a certificate that devices reject.
func (r *voteRewriter) injectTorsionVote(vote payload.Vote) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.torsionTime) < torsionInterval {
		return
	}
	r.torsionTime = time.Now()
	id := r.seat.Manifest.ID()
	vote.Signature = testconsortium.SignWithTorsion(r.seat.workerKeys[vote.Key], id.AppendLayout(nil, new(vote.GetWorkerVote(id))))
	if r.seat.injectPayload((&payload.Payload{Votes: []payload.Vote{vote}}).Append(nil)) {
		r.forge.countVariant("torsion")
	}
}
