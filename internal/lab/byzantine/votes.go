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
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// torsionInterval keeps the votes with a torsion signature well within the author's junk budget.
	torsionInterval = time.Second
	// delayPercent of a timer leaves room for the jitter of a commit.
	delayPercent = 80
	// maxRiskedScoreMilli is just below the lowest score that can make placement avoid an owner.
	maxRiskedScoreMilli = 1000 * standing.ToleratedScoreMs * delayPercent / 100
	// unscoredDelayMs keeps a score below that, even on every vote.
	unscoredDelayMs = 5
)

// trackedTask is what the seat knows about an open task of an own worker.
type trackedTask struct {
	deviceOwner record.Owner
	// delay is the most that the vote can be late without a hedge or a penalty.
	delay    time.Duration
	isCostly bool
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
		forge: s.newBehavior(faults.ForgeOutput), withhold: s.newBehavior(faults.WithholdOutput), delay: s.newBehavior(faults.DelayOutput),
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
	if len(result.NewTasks)+len(result.EndedTasks) == 0 {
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
		isCostly := false
		for index, task := range result.NewTasks {
			if r.withholdCostly.isConfigured() && (index == 0 || task.RequestDigest != result.NewTasks[index-1].RequestDigest) {
				isCostly = r.costs.addJob(task.Request.CostMs, getJobKey(task.RequestDigest))
			}
			if deviceOwner := task.Request.JobID.Device.Owner; task.Worker.Owner == r.seat.Owner {
				slackMs := state.GetSlackMs(deviceOwner, int64(task.Request.CostMs))
				delay := chooseVoteDelay(slackMs, status.Owners[deviceOwner].ScoreMilli[r.seat.Owner])
				r.tasks[taskKey{task.RequestDigest, task.Worker}] = trackedTask{deviceOwner, delay, isCostly}
			}
		}
		for _, task := range result.EndedTasks {
			delete(r.tasks, taskKey{task.RequestDigest, task.Worker})
		}
	})
}

func (r *voteRewriter) isOwnForgery(item record.Record) bool {
	vote, isVote := item.(*record.CountedVote)
	return isVote && vote.Worker.Owner == r.seat.Owner && vote.IsFor(r.seat.Manifest.ID(), forgeOutput(vote.RequestDigest))
}

// chooseVoteDelay stays under the hedge timer while the score allows it, and otherwise at a
// lateness that lets the score fall again.
func chooseVoteDelay(slackMs, scoreMilli int64) time.Duration {
	limitMs := slackMs
	if scoreMilli > maxRiskedScoreMilli {
		limitMs = unscoredDelayMs
	}
	return time.Duration(limitMs) * time.Millisecond * delayPercent / 100
}

// QueueReports implements dispatch.Backend.
func (r *voteRewriter) QueueReports(votes []payload.Vote, declines []payload.Decline, inputReports []payload.InputReport) {
	for _, vote := range votes {
		r.rewriteVote(vote)
	}
	if len(declines)+len(inputReports) > 0 {
		r.seat.backend.QueueReports(nil, declines, inputReports)
	}
}

func (r *voteRewriter) rewriteVote(vote payload.Vote) {
	r.mutex.Lock()
	task, tracked := r.tasks[taskKey{vote.RequestDigest, vote.Worker}]
	r.mutex.Unlock()
	queueVote := func() { r.seat.backend.QueueReports([]payload.Vote{vote}, nil, nil) }
	if !tracked { // The task came with a snapshot.
		queueVote()
		return
	}
	run := event{key: getJobKey(vote.RequestDigest), affectedOwners: []record.Owner{task.deviceOwner}, worker: &vote.Worker}
	forges, delays := r.forge.findFault(run) != nil, r.delay.findFault(run) != nil
	// Where behaviors conflict, the job decides, so that each of them takes effect.
	if (!forges && !delays || run.key%2 == 0) && r.withholdVote(run, task, vote.RequestDigest) {
		return
	}
	if forges {
		queueVote = func() { r.queueForgedVote(vote) }
		r.forge.countEffect()
	}
	if !delays {
		queueVote()
		return
	}
	r.delay.countEffect()
	time.AfterFunc(task.delay, queueVote)
}

// withholdVote reports whether any behavior withholds the vote of run, and counts the effect.
func (r *voteRewriter) withholdVote(run event, task trackedTask, requestDigest record.Digest) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch isProbe := task.deviceOwner == r.seat.Owner; {
	case r.withhold.findFault(run) != nil:
		r.withhold.countEffect()
	case task.isCostly && r.withholdCostly.findFault(run) != nil:
		r.withholdCostly.countEffect()
	case isProbe && r.withholdCautiously.isActive() && r.gauge.tryWithhold(task.deviceOwner, requestDigest):
		r.withholdCautiously.countVariant("own_job")
	case !isProbe && r.withholdCautiously.findFault(run) != nil && r.gauge.tryWithhold(task.deviceOwner, requestDigest):
		r.withholdCautiously.countVariant("other_job")
	default:
		return false
	}
	return true
}

// queueForgedVote sends no torsion vote until a forged one is in the log. A torsion vote is junk, so
// honest seats avoid this seat's blocks once it is committed, and every forged vote could miss the log.
func (r *voteRewriter) queueForgedVote(vote payload.Vote) {
	if r.hasLoggedForgery.Load() {
		r.injectTorsionVote(vote)
	}
	vote.Output = forgeOutput(vote.RequestDigest)
	r.seat.backend.QueueReports([]payload.Vote{payload.SignVote(r.seat.Manifest.ID(), r.seat.workerKeys[vote.Key], vote.Vote)}, nil, nil)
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
