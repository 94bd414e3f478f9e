// Package intake admits devices' requests at their entry seat. It checks signatures, chains and
// admission as the scheduler will, so that refusals stay out of the log, asks the placement policy
// for workers, and queues the result for the seat's next block.
//
// Invariants:
//   - A device's requests reach the mempool in the order of their sequences.
//   - A request that gets Pending is, within answerTimeout, either in a final entry or given a
//     later verdict through Config.Notify. None is dropped silently.
//   - A window bounds the admitted requests that are not yet final. Others wait before their signature check.
//   - A budget bounds each owner's open jobs that entered here, since their acks precede their inputs.
//   - Intake's state only predicts the scheduler's. A wrong prediction costs a resend, never a promise.
package intake

import (
	"log/slog"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// answerTimeout is how long a request may wait for its final checkpoint before it is refused.
	answerTimeout = time.Second
	// outageAnswerTimeout replaces it once an outage is known. A request that came just before then
	// may already have waited at three silent seats, and is due a refusal within 2 s in all.
	outageAnswerTimeout = 200 * time.Millisecond
	// outageRetryAfter is short, so that acks resume soon after a quorum returns.
	outageRetryAfter = 500 * time.Millisecond
	// briefRetryAfter is for a refusal whose cause ends within a few commits.
	briefRetryAfter = 50 * time.Millisecond
	// capacityMemory is how long a refusal for lack of capacity makes further ones likely.
	capacityMemory = time.Second
	// maxOwnerPending bounds the unordered requests of one device owner, which admission alone does
	// not do for requests that cannot run.
	maxOwnerPending = 1 << 15
)

// Config holds an Intake's dependencies.
type Config struct {
	Manifest *manifest.Manifest
	Seat     record.Owner
	Policy   placement.Policy
	Logger   *slog.Logger
	Recorder *jobtrace.Recorder
	// ReadLog calls read, under a shared lock, with the scheduler and the height that it has reached.
	ReadLog func(read func(state *scheduler.Scheduler, height uint64))
	// Queue takes placed submissions. It must copy the slice.
	Queue func([]mempool.Submission)
	// Notify takes the later verdict on a request. Intake calls it without a lock.
	Notify func(record.JobID, Verdict)
	// ReportLogged, if not nil, takes the admission times of the requests that were logged at height.
	// Intake calls it under its lock, and reuses the slice.
	ReportLogged func(height uint64, receivedTimes []time.Time)
}

// Stats counts the verdicts since the start, by Code. Refused includes the requests that got no room in the Window.
type Stats struct {
	Verdicts [Unauthorized + 1]uint64
	// Admitted counts the new requests. Verdicts counts each later: as Pending once it is final, or else by its later verdict.
	Admitted uint64
	// Expired counts the requests that were refused after answerTimeout.
	Expired uint64
	// PolicyErrors counts the batches that the scheduler placed because the policy failed.
	PolicyErrors uint64
}

// Intake is safe for concurrent use. It refuses new requests until the first SetOutage("").
type Intake struct {
	config     Config
	wakePlacer chan struct{}
	// Window is where requests wait before Submit.
	Window Window

	// mutex is taken before the lock of Config.ReadLog.
	mutex        sync.Mutex
	outage       string               // why new requests are refused, or empty; guarded by mutex
	chains       chainSet             // guarded by mutex
	budget       budget               // guarded by mutex
	waiting      []*waitingRequest    // oldest first; guarded by mutex
	unplaced     []mempool.Submission // guarded by mutex
	unplacedJobs []placement.Job      // one for each of unplaced; guarded by mutex
	relayJobs    []placement.Job      // those of relayQueries; guarded by mutex
	relayQueries []relayQuery         // guarded by mutex
	stats        Stats                // guarded by mutex
	// atCapacityUntil is how long each device owner's requests get the admission test before their
	// signature check. Guarded by mutex.
	atCapacityUntil [record.OwnerCount]time.Time
	// orderingTime is a moving average of the time from a request to its commit. Guarded by mutex.
	orderingTime time.Duration
	// admittedSequences has the highest sequence that each enrolled device has had admitted since the start. Guarded by mutex.
	admittedSequences map[record.DeviceID]uint64
}

// New returns an Intake. Call Run to place what it admits.
func New(config Config) *Intake {
	return &Intake{
		config: config, wakePlacer: make(chan struct{}, 1), Window: Window{seat: config.Seat, isBypassed: true}, outage: "the seat is starting",
		chains: newChainSet(), budget: budget{charges: map[record.Digest]charge{}}, admittedSequences: map[record.DeviceID]uint64{},
	}
}

// SetOutage makes Submit refuse new requests with reason, or accept them again if reason is empty.
func (in *Intake) SetOutage(reason string) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.outage = reason
	in.Window.applyChange(func() { in.Window.isBypassed = reason != "" })
}

// GetStats returns the counters.
func (in *Intake) GetStats() Stats {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	stats := in.stats
	in.Window.applyChange(func() { stats.Verdicts[Refused] += in.Window.expiredCount })
	return stats
}

// Request is a device's submission.
type Request struct {
	record.SignedRequest
}

// credential is the outcome of a request's signature check.
type credential struct {
	requestDigest record.Digest
	// deviceKey is zero if the device is unknown or revoked.
	deviceKey record.PublicKey
	valid     bool
	// retryAfterMs is 0 unless admission has refused the request. Its signature is then unchecked.
	retryAfterMs uint32
}

// Submit returns a verdict for each request. Requests of one device must be in order. Any verdict
// but Refused and Unauthorized implies a valid signature.
func (in *Intake) Submit(requests []Request) []Verdict {
	credentials := in.verifySignatures(requests)
	verdicts := make([]Verdict, len(requests))
	now := time.Now()

	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.config.ReadLog(func(state *scheduler.Scheduler, height uint64) {
		var refusals map[record.DeviceID]Verdict
		for index := range requests {
			verdict := in.admitRequest(state, &requests[index], &credentials[index], now, height)
			// The requests behind a refused one are refused too; they are not out of order.
			device := requests[index].Request.JobID.Device
			if refusal, found := refusals[device]; found && verdict.Code == Gap {
				verdict = refusal
			} else if verdict.Code == Refused {
				if refusals == nil {
					refusals = map[record.DeviceID]Verdict{}
				}
				refusals[device] = verdict
			}
			verdict.Height = height
			verdicts[index] = verdict
			if verdict.IsNew {
				in.stats.Admitted++
			} else {
				in.stats.Verdicts[verdict.Code]++
			}
		}
	})
	in.Window.setUnordered(in.chains.ownerCounts)
	if len(in.unplaced) > 0 {
		in.notifyPlacer()
	}
	return verdicts
}

// prepareCredentials finds the key of each request, unless its owner is at capacity and admission refuses it.
func (in *Intake) prepareCredentials(requests []Request) []credential {
	credentials, now := make([]credential, len(requests)), time.Now()
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.config.ReadLog(func(state *scheduler.Scheduler, _ uint64) {
		for index := range requests {
			request, current := &requests[index].Request, &credentials[index]
			jobID := request.JobID
			head, _ := state.FindDevice(jobID.Device)
			if now.Before(in.atCapacityUntil[jobID.Device.Owner]) {
				chain := in.chains.devices[jobID.Device]
				if tipSequence, _ := chain.getTip(head); jobID.Sequence > max(tipSequence, head.Sequence) {
					current.retryAfterMs = in.checkAdmission(state, request, scheduler.MeasureWork(in.config.Manifest.GetLatest(), request), chain)
				}
			}
			if current.retryAfterMs == 0 {
				current.deviceKey = head.Key
			}
		}
	})
	return credentials
}

// checkAdmission returns 0 if request, which has work, is admitted after chain, and otherwise the retry-after.
func (in *Intake) checkAdmission(state *scheduler.Scheduler, request *record.Request, work admission.Work, chain chain) (retryAfterMs uint32) {
	pending := scheduler.Pending{Owners: in.chains.ownerWork, Device: chain.work}
	if retryAfterMs, admitted := state.CheckAdmission(in.config.Seat, request, work, &pending); !admitted {
		return max(retryAfterMs, 1)
	}
	return 0
}

func (in *Intake) verifySignatures(requests []Request) []credential {
	credentials := in.prepareCredentials(requests)
	id := in.config.Manifest.ID()
	batch := signature.NewDeviceBatch(len(requests))
	batched := make([]*credential, 0, len(requests))
	submission := record.Submission{EntrySeat: in.config.Seat}
	var message []byte
	for index := range requests {
		if current := &credentials[index]; current.deviceKey != (record.PublicKey{}) {
			current.requestDigest = id.Hash(&requests[index].Request)
			submission.RequestDigest = current.requestDigest
			message = id.AppendLayout(message[:0], &submission)
			batch.Add(current.deviceKey, message, requests[index].Signature)
			batched = append(batched, current)
		}
	}
	for index, valid := range batch.VerifyEach() {
		batched[index].valid = valid
	}
	return credentials
}

func newRefusal(retryAfter time.Duration, reason string) Verdict {
	return Verdict{Code: Refused, RetryAfter: retryAfter, Reason: reason}
}

func refuseAtCapacity(retryAfterMs uint32) Verdict {
	return newRefusal(time.Duration(retryAfterMs)*time.Millisecond, "the workers that are up have no capacity for this job")
}

// rejectPreviousDigest answers a request that does not continue the head. A device without a head has
// no record that could prove that.
func rejectPreviousDigest(headSequence uint64) Verdict {
	if headSequence == 0 {
		return Verdict{Code: Gap, Sequence: 1}
	}
	return Verdict{Code: WrongPrevious, Sequence: headSequence}
}

var verdictNotEnrolled = Verdict{Code: Unauthorized, Reason: "the device is not enrolled with this key, or is revoked"}

func (in *Intake) admitRequest(state *scheduler.Scheduler, signed *Request, checked *credential, now time.Time, height uint64) Verdict {
	request := &signed.Request
	jobID := request.JobID
	head, _ := state.FindDevice(jobID.Device)
	authorized := checked.valid && checked.deviceKey == head.Key
	switch {
	case authorized && jobID.Sequence != 0 && jobID.Sequence <= head.Sequence:
		in.waiting = append(in.waiting, &waitingRequest{jobID: jobID, receivedAt: now, loggedHeight: height})
		_, isOpen := state.FindJob(checked.requestDigest)
		return Verdict{Code: Logged, IsOpen: isOpen}
	case in.outage != "":
		// This seat's state may be stale, so it does not call a device unauthorized either.
		return newRefusal(outageRetryAfter, in.outage)
	case checked.retryAfterMs != 0:
		return refuseAtCapacity(checked.retryAfterMs)
	case checked.deviceKey != head.Key:
		return newRefusal(briefRetryAfter, "the device's key changed during the signature check")
	case !authorized:
		return verdictNotEnrolled
	}

	chain := in.chains.getValidChain(jobID.Device, head, height)
	tipSequence, tipDigest := chain.getTip(head)
	switch {
	case jobID.Sequence == 0 || jobID.Sequence > tipSequence+1:
		return Verdict{Code: Gap, Sequence: tipSequence + 1}
	case jobID.Sequence <= tipSequence:
		return Verdict{Code: Pending}
	case request.PreviousDigest != tipDigest && tipSequence == head.Sequence:
		return rejectPreviousDigest(head.Sequence)
	case request.PreviousDigest != tipDigest:
		return newRefusal(briefRetryAfter, "another request of this device is being ordered")
	case in.chains.ownerCounts[jobID.Device.Owner] >= maxOwnerPending:
		return newRefusal(briefRetryAfter, "too many requests of this owner are being ordered")
	}

	work := scheduler.MeasureWork(in.config.Manifest.GetLatest(), request)
	if retryAfterMs := in.checkAdmission(state, request, work, chain); retryAfterMs != 0 {
		in.atCapacityUntil[jobID.Device.Owner] = now.Add(capacityMemory)
		return refuseAtCapacity(retryAfterMs)
	}
	if !in.budget.chargeRequest(request, checked.requestDigest, state.GetOwnerSlots(), now) {
		return newRefusal(budgetRetryAfter, "this seat has too many open jobs of this owner that did not come through a relay")
	}
	waiting := &waitingRequest{jobID: jobID, digest: checked.requestDigest, previousDigest: request.PreviousDigest, work: work, receivedAt: now, code: Pending}
	in.config.Recorder.Record(checked.requestDigest, jobtrace.Admitted)
	in.chains.extendChain(waiting)
	in.waiting = append(in.waiting, waiting)
	in.addUnplaced(signed, checked, uint32(work.CostMs))
	previousSequence := in.admittedSequences[jobID.Device]
	in.admittedSequences[jobID.Device] = max(previousSequence, jobID.Sequence)
	return Verdict{Code: Pending, IsNew: true, IsReadmitted: jobID.Sequence <= previousSequence}
}

func (in *Intake) addUnplaced(signed *Request, checked *credential, costMs uint32) {
	submission := mempool.Submission{RequestDigest: checked.requestDigest}
	submission.SignedRequest, submission.DeviceKey = signed.SignedRequest, checked.deviceKey
	described := placement.NewJob(&signed.Request)
	described.CostMs = costMs
	in.unplaced, in.unplacedJobs = append(in.unplaced, submission), append(in.unplacedJobs, described)
}
