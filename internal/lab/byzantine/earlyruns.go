package byzantine

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// runWaster implements waste_early_runs. Its requests have no valid signature. So the first burst makes
// honest seats restrict this one, and each later early task lasts until its timeout.
type runWaster struct {
	seat  *faultySeat
	waste *behavior
}

func newRunWaster(s *faultySeat) runWaster { return runWaster{s, s.newBehavior(faults.WasteEarlyRuns)} }

func (w runWaster) run(ctx context.Context) {
	if !w.waste.isConfigured() {
		return
	}
	device, kernel := w.seat.enrollDevices(ctx, "waste", 1)[0], &w.seat.Manifest.Kernels[0]
	input := make([]byte, floodInputBytes)
	template := payload.Submission{DeviceKey: record.GetPublicKey(device.Key), HeadStartMs: 1}
	template.Request = record.Request{
		JobID:  record.JobID{Device: record.DeviceID{Owner: w.seat.Owner, Name: device.Principal.Name}},
		Kernel: kernel.Name, KernelVersion: kernel.Version, CostMs: kernel.MaxCostMs, InputDigest: sha256.Sum256(input), InputBytes: floodInputBytes,
	}
	uploader := upload.NewClient(upload.ClientOptions{})
	defer uploader.Close()
	for delay := pollInterval; precisetimer.SleepUnlessCanceled(ctx, delay); {
		delay = pollInterval
		if fault := w.waste.findFault(event{key: rand.Uint64()}); fault != nil {
			delay = max(delay, w.sendBurst(w.waste.getVictim(fault), &template, input, uploader))
		}
	}
}

// sendBurst spends a full credit, and returns the time in which that is refilled.
func (w runWaster) sendBurst(victim record.Owner, template *payload.Submission, input []byte, uploader *upload.Client) time.Duration {
	var targets []record.Endpoint
	var taskCount int64
	w.seat.backend.ReadScheduler(func(state *scheduler.Scheduler) {
		targets, taskCount = w.listTargets(state, victim), dispatch.ComputeEarlyTaskLimits(state, w.seat.Owner, victim).CreditTaskCount
	})
	if len(targets) < record.VoteQuorum {
		return 0
	}
	template.Proposal.Replicas = nil
	for _, target := range targets {
		template.Proposal.Replicas = append(template.Proposal.Replicas, target.Worker)
	}
	submissions := make([]payload.Submission, min(taskCount, payload.MaxSubmissions))
	for index := range submissions {
		template.Request.JobID.Sequence++
		submissions[index] = *template
		digest := w.seat.Manifest.ID().Hash(&template.Request)
		for _, target := range targets {
			uploader.Start(upload.Request{Worker: target, RequestDigest: digest, Input: input}, func(err error) {
				if err == nil {
					w.waste.countVariant("accepted_input")
				}
			})
		}
	}
	if w.seat.injectPayload((&payload.Payload{Submissions: submissions}).Append(nil)) {
		w.waste.countEffect()
	}
	return time.Duration(taskCount)*dispatch.EarlyTaskRefillInterval + scheduler.EarlyStartTimeoutMs*time.Millisecond
}

// listTargets returns the first worker that is up, of the victim and of the next two honest owners.
func (w runWaster) listTargets(state *scheduler.Scheduler, victim record.Owner) (targets []record.Endpoint) {
	owners := w.seat.honestOwners
	first := max(slices.Index(owners, victim), 0)
	for _, owner := range slices.Concat(owners[first:], owners[:first]) {
		workers := state.ListWorkers(owner)
		index := slices.IndexFunc(workers, func(worker scheduler.Worker) bool { return worker.State == payload.WorkerUp })
		if index >= 0 && len(targets) < record.VoteQuorum {
			targets = append(targets, workers[index].Endpoint)
		}
	}
	return targets
}
