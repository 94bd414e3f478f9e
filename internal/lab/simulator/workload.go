package simulator

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	deviceCount = 2
	// repeatInterval is how long a device or worker waits for the log before it sends again.
	repeatInterval = 400 * time.Millisecond
	workerSlots    = 64
)

// workload holds the simulated devices. Each owner also has one simulated worker.
type workload struct {
	simulation *simulation
	devices    []*device
	workerKeys [record.OwnerCount]ed25519.PrivateKey
}

type device struct {
	id  record.DeviceID
	key ed25519.PrivateKey
	// requests is the device's chain, from sequence 1.
	requests []record.Request
}

func newWorkload(s *simulation) *workload {
	w := &workload{simulation: s}
	for owner := range w.workerKeys {
		w.workerKeys[owner] = testconsortium.DeriveKey(fmt.Sprintf("worker%d", owner))
	}
	for index := range deviceCount {
		name := fmt.Sprintf("device%d", index)
		added := &device{id: record.DeviceID{Owner: drawElement(s, s.listHonestNodes()...).owner, Name: name}, key: testconsortium.DeriveKey(name)}
		w.devices = append(w.devices, added)
		w.repeatRequests(added)
	}
	return w
}

// submitJobs extends a device's chain, and sends each new request to a different seat, so that
// they can reach the log out of order. It also resubmits an old request.
func (w *workload) submitJobs(jobCount int) {
	s := w.simulation
	source := drawElement(s, w.devices...)
	for range jobCount {
		request := record.Request{
			JobID:  record.JobID{Device: source.id, Sequence: uint64(len(source.requests)) + 1},
			Kernel: "cold-chain", KernelVersion: 1, CostMs: 50, InputBytes: 1000,
		}
		if len(source.requests) > 0 {
			request.PreviousDigest = s.consortium.Manifest.ID().Hash(&source.requests[len(source.requests)-1])
		}
		source.requests = append(source.requests, request)
		w.sendRequests(source, request)
	}
	old := drawElement(s, source.requests...)
	if old.JobID.Sequence <= s.checker.jobs.getHeadSequence(source.id) && s.drawChance(0.5) {
		old.Reference = "other content under a used ID"
	}
	w.sendRequests(source, old)
}

// repeatRequests keeps sending the unacked requests of source, in order, to one seat.
func (w *workload) repeatRequests(source *device) {
	s := w.simulation
	s.schedule(s.drawDuration(repeatInterval/2, repeatInterval), func() {
		ackedCount := min(int(s.checker.jobs.getHeadSequence(source.id)), len(source.requests))
		w.sendRequests(source, source.requests[ackedCount:]...)
		w.repeatRequests(source)
	})
}

// sendRequests bypasses intake's checks, as a faulty seat would, so the scheduler sees every duplicate.
func (w *workload) sendRequests(source *device, requests ...record.Request) {
	s := w.simulation
	entry := drawElement(s, s.nodes...).process
	if entry == nil || !entry.core.GetStatus().Resumed {
		return
	}
	id := s.consortium.Manifest.ID()
	submissions := make([]mempool.Submission, len(requests))
	for index, request := range requests {
		submission := &submissions[index]
		submission.Request, submission.RequestDigest, submission.DeviceKey = request, id.Hash(&request), record.GetPublicKey(source.key)
		submission.Signature = id.Sign(source.key, &record.Submission{RequestDigest: submission.RequestDigest, EntrySeat: entry.owner})
	}
	entry.application.(*seat).mempool.QueueSubmissions(submissions)
}

// countOpenJobs returns the number of submitted jobs without a final outcome.
func (w *workload) countOpenJobs() (count int) {
	for _, source := range w.devices {
		for _, request := range source.requests {
			if w.simulation.checker.jobs.outcomes[request.JobID] == nil {
				count++
			}
		}
	}
	return count
}

// computeOutput is the kernel of honest workers.
func computeOutput(requestDigest record.Digest) []byte { return requestDigest[:8] }

// isReportDue reports whether the report with digest was not queued within repeatInterval.
func (t *seat) isReportDue(digest record.Digest) bool {
	lastTime, wasQueued := t.reportTimes[digest]
	if wasQueued && t.simulation.now < lastTime+repeatInterval {
		return false
	}
	t.reportTimes[digest] = t.simulation.now
	return true
}

// listMissingEnrollments returns those of this owner's worker and devices that the log lacks.
func (t *seat) listMissingEnrollments() (enrollments []payload.Enrollment) {
	addIfMissing := func(role record.Role, name string, key ed25519.PrivateKey) {
		principal := record.Principal{Owner: t.owner, Role: role, Name: name}
		if _, isEnrolled := t.executor.GetScheduler().FindPrincipalKey(principal); !isEnrolled {
			enrollments = append(enrollments, payload.Enrollment{Enrollment: record.Enrollment{Principal: principal, Key: record.GetPublicKey(key)}})
		}
	}
	addIfMissing(record.RoleWorker, "worker", t.workload.workerKeys[t.owner])
	for _, source := range t.workload.devices {
		if source.id.Owner == t.owner {
			addIfMissing(record.RoleDevice, source.id.Name, source.key)
		}
	}
	return enrollments
}

// reconcileOwner queues what the log lacks of this owner: enrollments, its worker's status and its votes.
func (t *seat) reconcileOwner() {
	state := t.executor.GetScheduler()
	worker := record.WorkerID{Owner: t.owner}
	enrollments := t.listMissingEnrollments()
	id, key := t.simulation.consortium.Manifest.ID(), t.workload.workerKeys[t.owner]
	if workers := state.ListWorkers(t.owner); (len(enrollments) > 0 || workers[0].State != payload.WorkerUp || !workers[0].IsDelegated) && t.isReportDue(record.Digest{}) {
		t.mempool.QueueEnrollments(enrollments)
		t.mempool.QueueWorkerStatus(payload.WorkerStatus{Worker: worker, Address: "127.0.0.1:7100", Slots: workerSlots, State: payload.WorkerUp, Key: record.GetPublicKey(key)})
	}
	var votes []payload.Vote
	for _, task := range state.ListTasks(worker) {
		if !task.Runs || !t.isReportDue(task.RequestDigest) {
			continue
		}
		vote := record.Vote{RequestDigest: task.RequestDigest, Worker: worker, Output: computeOutput(task.RequestDigest)}
		if !t.isHonest() {
			// Faulty owners forge the same output, and vote for it repeatedly.
			vote.Output = []byte("forged")
			votes = append(votes, slices.Repeat([]payload.Vote{payload.SignVote(id, key, vote)}, 2)...)
		}
		votes = append(votes, payload.SignVote(id, key, vote))
	}
	t.mempool.QueueReports(votes, nil, nil)
}
