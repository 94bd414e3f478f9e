package traffic

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file follows the input of each job that entered at this seat.

const (
	// reservationTime is how long a new input counts against its replicas' links without any report.
	reservationTime = 60 * time.Millisecond
	// A job that no own relay reports on is taken to wait for its input once it is open overdueTime beyond its cost.
	overdueTime = time.Second
	// maxJobAge exceeds the deadline, for the jobs whose end this seat misses.
	maxJobAge = 30 * time.Second
	// failureLag is the sample of a replica that its relay could not reach.
	failureLag = time.Second
)

type phase uint8

const (
	phasePlaced phase = iota
	// phaseUploading loads only the relay's link, since the device sets the pace.
	phaseUploading
	phaseForwarding
	phaseOverdue
	phaseEnded
)

type job struct {
	deviceOwner record.Owner
	// byteCount is 0 for an inline input, on which relays do not report.
	byteCount int64
	cost      time.Duration
	phase     phase
	// relay is nil unless a worker of this seat relays the input. replicas holds those that may lack it.
	relay               *link
	replicas            []*link
	placedAt, arrivedAt time.Time
	// usesRelay is whether the device has said that it uploads to the relay.
	usesRelay bool
	// offerTarget is the relay that the log has assigned, if the device will contact that, however it uploads.
	offerTarget *link
}

func getTrackedBytes(request *record.Request) int64 {
	if request.InputBytes <= upload.MaxInlineBytes {
		return 0
	}
	return int64(request.InputBytes)
}

// chargeJob adds sign times the job's bytes to all that its phase loads.
func (t *Tracker) chargeJob(j *job, sign int64) {
	if j.relay != nil && j.phase <= phaseUploading {
		j.relay.bytesInFlight += sign * j.byteCount
	}
	if j.phase != phaseEnded && (j.phase != phaseForwarding || len(j.replicas) > 0) {
		t.window.transitBytes[j.deviceOwner] += sign * j.byteCount
		if j.relay == nil && j.deviceOwner == t.owner {
			t.window.directBytes += sign * j.byteCount
		}
	}
	if j.phase == phaseOverdue {
		t.admissions[j.deviceOwner].overdueBytes += sign * j.byteCount
	}
	if j.phase != phaseUploading && j.phase != phaseEnded {
		for _, replica := range j.replicas {
			replica.bytesInFlight += sign * j.byteCount
		}
	}
}

func (t *Tracker) setPhase(j *job, next phase) {
	t.chargeJob(j, -1)
	j.phase = next
	t.chargeJob(j, 1)
}

// AddJobs takes the submissions that Admit has admitted, once they have their proposals.
func (t *Tracker) AddJobs(submissions []mempool.Submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for index := range submissions {
		submission, request := &submissions[index], &submissions[index].Request
		t.removeJob(submission.RequestDigest) // The device has sent the request again.
		j := &job{deviceOwner: request.JobID.Device.Owner, byteCount: getTrackedBytes(request), cost: time.Duration(request.CostMs) * time.Millisecond, placedAt: now}
		t.admissions[j.deviceOwner].unplacedBytes -= j.byteCount
		if j.deviceOwner == t.owner {
			t.findJobLinks(j, submission)
		}
		t.jobs[submission.RequestDigest] = j
		t.chargeJob(j, 1)
	}
}

func (t *Tracker) findJobLinks(j *job, submission *mempool.Submission) {
	proposal := &submission.Proposal
	if relay := t.findLink(record.WorkerID{Owner: t.owner, Index: proposal.RelayIndex}); relay != nil && relay.own != nil && len(proposal.Replicas) > 0 {
		j.relay, j.usesRelay, relay.own.isTrialDue = relay, submission.HeadStartMs != 0, false
	}
	for _, id := range proposal.Replicas {
		if replica := t.findLink(id); replica != nil && replica != j.relay && j.byteCount > 0 {
			j.replicas = append(j.replicas, replica)
		}
	}
}

func (t *Tracker) removeJob(requestDigest record.Digest) {
	if j := t.jobs[requestDigest]; j != nil {
		t.setPhase(j, phaseEnded)
		delete(t.jobs, requestDigest)
	}
}

// RemoveJob forgets a job that the log did not take.
func (t *Tracker) RemoveJob(requestDigest record.Digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeJob(requestDigest)
}

// ApplyResult forgets the jobs that a commit has ended or skipped.
func (t *Tracker) ApplyResult(result *scheduler.Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, skip := range result.Skips {
		if skip.Author == t.owner {
			t.removeJob(skip.RequestDigest)
		}
	}
	for index := range result.NewTasks {
		t.expectOffer(&result.NewTasks[index])
	}
	for _, item := range result.Records {
		if assignment, isAssignment := item.(*record.Assignment); isAssignment && assignment.Relay != nil {
			t.relayedBytes[assignment.Relay.Worker.Owner] += float64(getTrackedBytes(&assignment.Request))
		}
		outcome, isOutcome := item.(*record.Outcome)
		if !isOutcome {
			continue
		}
		if j := t.jobs[outcome.RequestDigest]; j != nil {
			if outcome.Status == record.StatusCertified {
				t.admissions[j.deviceOwner].recentBytes += float64(j.byteCount)
				j.checkOffer()
			}
			t.removeJob(outcome.RequestDigest)
		}
	}
}

func (t *Tracker) advanceJobs(now time.Time, elapsed time.Duration) {
	for requestDigest, j := range t.jobs {
		switch age := now.Sub(j.placedAt); {
		case age > maxJobAge:
			t.removeJob(requestDigest)
		case j.phase == phasePlaced && age > reservationTime:
			t.setPhase(j, phaseUploading)
		case j.phase == phaseUploading && j.relay == nil && age > j.cost+overdueTime:
			t.setPhase(j, phaseOverdue)
		case j.phase == phaseForwarding && (j.relay == nil || j.relay.isUsable):
			for _, replica := range j.replicas {
				t.window.lags[replica.owner].waitSeconds += min(elapsed, now.Sub(j.arrivedAt)).Seconds()
			}
		}
	}
}

// ApplyReport takes a message of the own worker with index, which must be connected.
func (t *Tracker) ApplyReport(index uint16, report *seatlink.Traffic) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.links[t.owner][index].own.addCounts(report)
	for _, requestDigest := range report.Arrivals {
		if j := t.jobs[requestDigest]; j != nil {
			j.arrivedAt = time.Now()
			t.setPhase(j, phaseForwarding)
		}
	}
	for _, delivery := range report.Deliveries {
		replica := t.findLink(delivery.Replica)
		if replica != nil && replica.own == nil {
			replica.addDelivery(&delivery)
		}
		t.window.lags[delivery.Replica.Owner].addDelivery(&delivery)
		if j := t.jobs[delivery.RequestDigest]; j != nil {
			t.chargeJob(j, -1)
			j.replicas = slices.DeleteFunc(j.replicas, func(l *link) bool { return l == replica })
			t.chargeJob(j, 1)
		}
	}
}

// addDelivery moves the link's time per byte toward the sample of delivery.
func (l *link) addDelivery(delivery *seatlink.Delivery) {
	const sampleWeight = 1.0 / 4
	lag := delivery.GetLag()
	switch delivery.Result {
	case seatlink.DeliveryIndirect:
		return
	case seatlink.DeliveryFailed:
		lag = max(lag, failureLag)
	}
	sample := max(lag.Seconds()/float64(l.bytesInFlight+latencyBytes), minSecondsPerByte)
	l.secondsPerByte += sampleWeight * (sample - l.secondsPerByte)
}
