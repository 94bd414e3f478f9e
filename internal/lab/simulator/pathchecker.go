package simulator

import (
	"fmt"
	"io"
	"reflect"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// This file judges what devices, relays and workers see and do. Its limits are those of the documents, not the product's constants.

const (
	outcomeDeadline = 30 * time.Second
	// An owner's credit at a worker is creditPerSlot, one more job, and one part in earningDivisor of its logged runs' prices.
	creditPerSlot     = time.Second
	earningDivisor    = 16
	pricePerInputByte = 8 * time.Nanosecond
)

type pathChecker struct {
	// copies lists, by request digest, the honest processes that have had the input.
	copies           map[record.Digest][]*worker
	usages           []*usage
	isServiceRun     bool
	revocations      []revocation
	longFaultEndTime time.Duration
	hasLostInputs    [record.OwnerCount]bool
	// accepted lists the acks and outcomes that devices have taken. The last is at acceptedHeight.
	accepted       []acceptedRecord
	acceptedHeight uint64
}

type acceptedRecord struct {
	job    *job
	record record.Record
}

// jobHistory is what the checker knows of a job at its device.
type jobHistory struct {
	submittedAt, endedAt time.Duration
	// waited is the time since the ack in which the device could reach a quorum.
	waited      time.Duration
	lastRefusal string
	wasAtSeats  bool
}

// usage is the slot time of one run on an honest worker.
type usage struct {
	worker   *worker
	task     *task
	duration time.Duration
}

func (c *checker) observeAck(j *job, ack *record.Ack) {
	c.simulation.counters["Acks"]++
	c.addAcceptedRecord(j, ack.Record, &ack.Inclusion)
}

// observeEnd takes the outcome of j, or nil for a proven conflict.
func (c *checker) observeEnd(j *job, certificate *record.Certificate) {
	switch j.history.endedAt = c.simulation.now; {
	case (certificate == nil) != j.isConflicting:
		c.addViolation(ConcernDeviceView, "job %v ended with the certificate %v, and isConflicting is %v", j.request.JobID, certificate, j.isConflicting)
	case certificate == nil:
		c.simulation.counters["Conflicts"]++
	default:
		c.addAcceptedRecord(j, certificate.Outcome.Record, &certificate.Outcome.Inclusion)
	}
}

func (c *checker) addAcceptedRecord(j *job, item record.Record, inclusion *record.Inclusion) {
	c.accepted, c.acceptedHeight = append(c.accepted, acceptedRecord{j, item}), max(c.acceptedHeight, inclusion.Checkpoint.Checkpoint.Height)
}

// checkAcceptedRecords follows the convergence of the seats, since a relay can assemble a proof before any of them has it.
func (c *checker) checkAcceptedRecords() {
	for _, accepted := range c.accepted {
		logged := c.jobs.loggedByDigest[accepted.job.digest]
		if !logged.hasRecord(accepted.record) {
			c.addViolation(ConcernDeviceView, "the final log lacks the %T that the device has for job %v", accepted.record, accepted.job.request.JobID)
		}
	}
}

// hasRecord accepts a nil job.
func (l *loggedJob) hasRecord(item record.Record) bool {
	return l != nil && (reflect.DeepEqual(item, l.getAssignment()) || reflect.DeepEqual(item, l.outcome))
}

func (c *checker) observeRefusal(j *job, answer *deviceprotocol.Answer) {
	if j.history.lastRefusal = fmt.Sprintf("%q at %v", answer.Reason, c.simulation.now); j.isPromised() {
		c.simulation.counters["Refusals"]++
	}
}

func (c *checker) observeInvalidProof(sender, receiver record.Owner) {
	if c.simulation.isHonest(sender) && c.simulation.isHonest(receiver) {
		c.addViolation(ConcernDeviceView, "a relay or the seat of honest owner %d sent an invalid proof", sender)
	}
}

func (c *checker) observeInvalidDelivery(relayOwner, seat record.Owner, err error) {
	if c.simulation.counters["InvalidDeliveries"]++; c.simulation.isHonest(relayOwner) && c.simulation.isHonest(seat) {
		c.addViolation(ConcernStanding, "seat %d rejected a delivery of honest owner %d: %v", seat, relayOwner, err)
	}
}

// observePeerMessage takes what the honest worker w sends to peer.
func (c *checker) observePeerMessage(w *worker, peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	switch s := c.simulation; {
	case message.Kind == relayprotocol.PeerProof:
		s.counters["ProofsToReplicas"]++
	case message.Kind == relayprotocol.PeerReply && s.isHonest(peer.Worker.Owner):
		c.checkVerdict(w, peer, message.Verdict)
		s.counters[[...]string{
			relayprotocol.Accepted: "AcceptedOffers", relayprotocol.Held: "HeldOffers", relayprotocol.Busy: "BusyOffers", relayprotocol.Full: "FullOffers",
			relayprotocol.LinkFull: "FullOffers", relayprotocol.Declined: "DeclinedOffers",
		}[message.Verdict]]++
	}
}

// checkAnswered follows the end of a job, or a submission, of the device on from, which may be nil.
func (c *checker) checkAnswered(w *worker, from *channel) {
	if from == nil {
		return
	}
	// Effects that are still queued may hold the answer.
	w.schedule(0, func() {
		for _, digest := range from.digests {
			if !w.relay.HasJob(digest) {
				c.addViolation(ConcernSilence, "%s has dropped a request without an answer", w.label)
			}
		}
	})
}

// addWaitingTime follows each interval in which the seats had a quorum.
func (c *checker) addWaitingTime(interval time.Duration) {
	s := c.simulation
	for _, j := range s.workload.jobs {
		if j.ack == nil || j.hasEnded || !j.isPromised() || s.countReachableSeats(&j.device.client.host) < record.Quorum {
			continue
		}
		if j.history.waited += interval; j.history.waited > outcomeDeadline {
			c.addViolation(ConcernDeadline, "job %v has no outcome at its device %v after its ack", j.request.JobID, j.history.waited)
		}
	}
}

func (c *checker) observeInput(w *worker, t *task) {
	if c.simulation.isHonest(w.owner) {
		c.copies[t.RequestDigest] = append(c.copies[t.RequestDigest], w)
	}
}

// observeTaskEnd excuses a worker that drops an input before its seat has listed the job.
func (c *checker) observeTaskEnd(w *worker, t *task) {
	if !t.isListed {
		c.removeCopy(w, t)
	}
}

func (c *checker) removeCopy(w *worker, t *task) {
	c.copies[t.RequestDigest] = slices.DeleteFunc(c.copies[t.RequestDigest], func(holder *worker) bool { return holder == w })
}

func (l *loggedJob) hasWorker(key record.PublicKey) bool {
	return l.hasReplica(key) || l.getAssignment().Relay != nil && l.getAssignment().Relay.TLSKey == key
}

// checkFailure takes an outcome without a certified output.
func (c *checker) checkFailure(outcome *record.Outcome) {
	s := c.simulation
	s.counters["FailedJobs"]++
	hasDevice := slices.ContainsFunc(s.workload.jobs, func(j *job) bool { return j.digest == outcome.RequestDigest && j.isPromised() })
	copyCount := countMatches(c.copies[outcome.RequestDigest], func(holder *worker) bool {
		return holder.isRunning() && c.jobs.logged[outcome.JobID].hasWorker(holder.publicKey)
	})
	// A long fault can take the device or the workers away for most of a deadline.
	if s.isHonest(outcome.JobID.Device.Owner) && c.jobs.logged[outcome.JobID].assignedAt >= c.longFaultEndTime && (hasDevice || copyCount > 0) {
		c.addViolation(ConcernJobFailure, "job %v failed with status %v, with hasDevice %v and %d copies of its input", outcome.JobID, outcome.Status, hasDevice, copyCount)
	}
}

// observeLostInputs finds the owners that the rules may penalize, as after the death of a device that used the seats. checkFailure judges those failures.
func (c *checker) observeLostInputs(entry *record.LedgerEntry) {
	for _, item := range entry.Records {
		if outcome, isOutcome := item.(*record.Outcome); isOutcome && outcome.Status == record.StatusInputUnavailable {
			c.hasLostInputs[outcome.JobID.Device.Owner] = true
		}
	}
}

func (c *checker) checkStanding(state *scheduler.Scheduler) {
	junkCounts := state.GetStats().JunkEntries
	for owner, isPenalized := range state.GetPenalizedOwners() {
		if c.simulation.isHonest(record.Owner(owner)) && (isPenalized && !c.hasLostInputs[owner] || junkCounts[owner] > 0) {
			c.addViolation(ConcernStanding, "honest owner %d has isPenalized %v and %d junk entries", owner, isPenalized, junkCounts[owner])
		}
	}
}

// addUsage precedes each run.
func (c *checker) addUsage(w *worker, t *task) *usage {
	added := &usage{worker: w, task: t}
	if c.simulation.isHonest(w.owner) && t.Request.JobID.Device.Owner != w.owner {
		c.usages = append(c.usages, added)
	}
	return added
}

// checkUnloggedWork follows a run. Each naming in the log pays for one run of that process.
func (c *checker) checkUnloggedWork() {
	type account struct {
		worker *worker
		owner  record.Owner
	}
	type naming struct {
		worker *worker
		digest record.Digest
	}
	unlogged, earned, maxCosts, paid := map[account]time.Duration{}, map[account]time.Duration{}, map[account]time.Duration{}, map[naming]time.Duration{}
	for _, used := range c.usages {
		w, request := used.worker, used.task.Request
		key, run, cost := account{w, request.JobID.Device.Owner}, naming{w, used.task.RequestDigest}, c.simulation.computeRunTime(request)
		// A slow worker's time is not the owner's gain.
		duration, coveredDuration := min(used.duration, cost), time.Duration(0)
		if c.jobs.loggedByDigest[run.digest].hasReplica(w.publicKey) {
			coveredDuration = min(duration, cost-paid[run])
		}
		paid[run], unlogged[key], maxCosts[key] = paid[run]+coveredDuration, unlogged[key]+duration-coveredDuration, max(maxCosts[key], cost)
	}
	for _, logged := range c.jobs.loggedInOrder {
		for key := range unlogged {
			if request := &logged.getAssignment().Request; key.owner == request.JobID.Device.Owner && logged.hasReplica(key.worker.publicKey) {
				earned[key] += (c.simulation.computeCost(request) + time.Duration(request.InputBytes)*pricePerInputByte) / earningDivisor
			}
		}
	}
	for _, used := range c.usages {
		key := account{used.worker, used.task.Request.JobID.Device.Owner}
		credit := time.Duration(key.worker.slotCount) * creditPerSlot
		limit := credit + maxCosts[key] + earned[key]
		if kernel := c.simulation.userKernel; kernel != nil && kernel.hasSlowOffers {
			// A run's excess shows only at its end, and stops the accepted ones at twice the credit.
			limit += credit + time.Duration(key.worker.slotCount)*slowRunTime
		}
		if unlogged[key] > limit {
			c.addViolation(ConcernUnloggedWork, "%s ran %v for owner %d outside the log, and the limit is %v", key.worker.label, unlogged[key], key.owner, limit)
		} else if unlogged[key] > credit/2 {
			c.simulation.counters["SpentCredits"]++
		}
		delete(unlogged, key)
	}
}

// describeOpenJobs writes a line for each of the first promised jobs that have not ended.
func (w *workload) describeOpenJobs(text io.Writer) {
	open := slices.DeleteFunc(slices.Clone(w.jobs), func(j *job) bool { return j.hasEnded || !j.isPromised() })
	for _, j := range open[:min(len(open), 8)] {
		_, _ = fmt.Fprintf(text, "\njob %v (%x): hasAck %v, isLogged %v, isRelayed %v, isAtSeats %v, %+v", j.request.JobID, j.digest[:4], // The writer is a strings.Builder.
			j.ack != nil, w.simulation.checker.jobs.logged[j.request.JobID] != nil, j.relayed != nil, j.isAtSeats, j.history)
	}
}
