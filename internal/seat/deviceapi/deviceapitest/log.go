package deviceapitest

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// CommitDelay is the time from a record's creation to its final entry, at most.
const CommitDelay = 10 * time.Millisecond

// job is the state of one assigned request.
type job struct {
	assignment *record.Assignment
	digest     record.Digest
	holders    []record.Owner
	voters     [record.VoteQuorum]record.Owner
	expired    bool
	// stored is what the ledger has of the job.
	stored ledger.Job
}

type deviceHead struct {
	sequence uint64
	digest   record.Digest
}

// Log orders requests and implements deviceapi.Ledger. Each job's first replica, and its relay unless a Relay has
// submitted it, is its owner's worker, and its other replicas are those of the next two owners. A job's output is the
// SHA-256 of its input, in hexadecimal.
type Log struct {
	consortium *Consortium
	// commitMutex keeps entries in order while they are published.
	commitMutex sync.Mutex
	// certificates holds each entry's certificates by record index, so that writers take no lock.
	certificates sync.Map
	jobsByDigest sync.Map
	// relaysByDigest has the *record.Endpoint of the Relay that has last submitted a request.
	relaysByDigest sync.Map
	// inputMutex guards running, the delays, and holders and expired of all jobs.
	inputMutex          sync.Mutex
	running             map[int64][]*job
	runDelay, pullDelay time.Duration

	mutex sync.RWMutex
	// The rest is guarded by mutex.
	keys            map[record.Principal]record.PublicKey
	departedKeys    map[record.DeviceID]record.PublicKey
	heads           map[record.DeviceID]deviceHead
	jobs            map[record.JobID]*job
	pending         []record.Record
	finished        []*job
	last            *record.LedgerEntry
	height          uint64
	commitScheduled bool
	stalled         bool
	lacksRelays     bool
	deadline        time.Duration
	prunedHeight    uint64
	prunedAt        time.Time
	clockOffset     time.Duration
	outputPadding   string
}

func newLog(c *Consortium) *Log {
	return &Log{
		consortium: c, running: map[int64][]*job{}, keys: map[record.Principal]record.PublicKey{},
		departedKeys: map[record.DeviceID]record.PublicKey{}, heads: map[record.DeviceID]deviceHead{}, jobs: map[record.JobID]*job{},
	}
}

// applyChange runs change under the lock, and schedules the commit of what it adds.
func (l *Log) applyChange(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	if !l.commitScheduled && !l.stalled && len(l.pending)+len(l.finished) > 0 {
		l.commitScheduled = true
		time.AfterFunc(CommitDelay, l.commitRecords)
	}
}

// SetStalled stops or resumes the commits. Submissions are still taken.
func (l *Log) SetStalled(stalled bool) { l.applyChange(func() { l.stalled = stalled }) }

// SetOutputPadding appends padding to the outputs of the jobs that end from now on.
func (l *Log) SetOutputPadding(padding string) { l.applyChange(func() { l.outputPadding = padding }) }

// SetRunDelay makes the runs that start from now on last delay longer than their cost.
func (l *Log) SetRunDelay(delay time.Duration) {
	l.inputMutex.Lock()
	defer l.inputMutex.Unlock()
	l.runDelay = delay
}

// SetPullDelay makes the other replicas get a directly uploaded input after delay. By default they never do.
func (l *Log) SetPullDelay(delay time.Duration) {
	l.inputMutex.Lock()
	defer l.inputMutex.Unlock()
	l.pullDelay = delay
}

// SetDeadline makes each job that is logged from now on fail unless its input arrives within deadline.
func (l *Log) SetDeadline(deadline time.Duration) { l.applyChange(func() { l.deadline = deadline }) }

func (l *Log) expireJob(current *job) {
	l.inputMutex.Lock()
	current.expired = len(current.holders) < record.VoteQuorum
	l.inputMutex.Unlock()
	if current.expired {
		outcome := &record.Outcome{JobID: current.assignment.Request.JobID, RequestDigest: current.digest, Status: record.StatusInputUnavailable}
		l.applyChange(func() { l.pending = append(l.pending, outcome) })
	}
}

// SetKey enrolls principal, or revokes it with the zero key.
func (l *Log) SetKey(principal record.Principal, key record.PublicKey) {
	l.applyChange(func() {
		l.keys[principal], l.pending = key, append(l.pending, &record.Enrollment{Principal: principal, Key: key})
	})
}

// Prune hides every job so far from lookups, but no head.
func (l *Log) Prune() { l.applyChange(func() { l.prunedHeight, l.prunedAt = l.height, time.Now() }) }

// SetClockOffset adds offset to the time of later checkpoints and HTTP responses.
func (l *Log) SetClockOffset(offset time.Duration) { l.applyChange(func() { l.clockOffset = offset }) }

// RemoveRelays gives later jobs no relay.
func (l *Log) RemoveRelays() { l.applyChange(func() { l.lacksRelays = true }) }

// AddReplica extends a job to owner's worker.
func (l *Log) AddReplica(id record.JobID, owner record.Owner, reason record.ExtensionReason) {
	l.applyChange(func() {
		replicas := []record.Endpoint{l.consortium.Workers[owner].Endpoint}
		l.pending = append(l.pending, &record.Extension{JobID: id, RequestDigest: l.jobs[id].digest, Reason: reason, Replicas: replicas})
	})
}

func (l *Log) getKey(principal record.Principal) (record.PublicKey, bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	key, known := l.keys[principal]
	return key, known
}

// ReserveDevice does to one device what the replacement of its owner does.
func (l *Log) ReserveDevice(device record.Principal) {
	l.applyChange(func() { l.departedKeys[record.DeviceID{Owner: device.Owner, Name: device.Name}] = l.keys[device] })
	l.SetKey(device, record.PublicKey{})
}

func (l *Log) findDepartedKey(id record.DeviceID) record.PublicKey {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.departedKeys[id]
}

// GetDeviceHead returns the newest request that the log has taken from device.
func (l *Log) GetDeviceHead(device record.DeviceID) (uint64, record.Digest) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.heads[device].sequence, l.heads[device].digest
}

func (l *Log) submitRequests(seat record.Owner, requests []intake.Request) []intake.Verdict {
	id, verdicts := l.consortium.Manifest.ID(), make([]intake.Verdict, len(requests))
	keys, digests := make([]record.PublicKey, len(requests)), make([]record.Digest, len(requests))
	l.mutex.RLock()
	for index := range requests {
		device := requests[index].Request.JobID.Device
		keys[index] = l.keys[record.Principal{Owner: device.Owner, Role: record.RoleDevice, Name: device.Name}]
	}
	l.mutex.RUnlock()
	batch := signature.NewDeviceBatch(len(requests))
	for index := range requests {
		digests[index] = id.Hash(&requests[index].Request)
		batch.Add(keys[index], id.AppendLayout(nil, &record.Submission{RequestDigest: digests[index], EntrySeat: seat}), requests[index].Signature)
	}
	valid := batch.VerifyEach()
	l.applyChange(func() {
		for index := range requests {
			verdicts[index] = intake.Verdict{Code: intake.Unauthorized, Reason: "not enrolled"}
			if valid[index] && keys[index] != (record.PublicKey{}) {
				verdicts[index] = l.admitRequest(seat, &requests[index].Request, digests[index])
			}
		}
	})
	return verdicts
}

func (l *Log) admitRequest(seat record.Owner, request *record.Request, digest record.Digest) intake.Verdict {
	device := request.JobID.Device
	switch head, known := l.heads[device], l.jobs[request.JobID]; {
	case known != nil && known.stored.Ack == nil:
		return intake.Verdict{Code: intake.Logged, Height: l.height + 1}
	case request.JobID.Sequence <= head.sequence:
		return intake.Verdict{Code: intake.Logged, Height: l.height}
	case request.JobID.Sequence > head.sequence+1:
		return intake.Verdict{Code: intake.Gap, Sequence: head.sequence + 1}
	case request.PreviousDigest != head.digest:
		return intake.Verdict{Code: intake.WrongPrevious, Sequence: head.sequence, Height: l.getAppliedHeightLocked()}
	}
	added := &job{assignment: &record.Assignment{Request: *request, EntrySeat: seat, Relay: &l.consortium.Workers[device.Owner].Endpoint}, digest: digest}
	if relay, isRelayed := l.relaysByDigest.Load(digest); isRelayed {
		added.assignment.Relay = relay.(*record.Endpoint)
	} else if l.lacksRelays {
		added.assignment.Relay = nil
	}
	for offset := range record.Owner(record.VoteQuorum) {
		added.assignment.Replicas = append(added.assignment.Replicas, l.consortium.Workers[(device.Owner+offset)%record.OwnerCount].Endpoint)
	}
	l.heads[device], l.jobs[request.JobID] = deviceHead{request.JobID.Sequence, digest}, added
	l.jobsByDigest.Store(digest, added)
	if l.deadline > 0 {
		time.AfterFunc(l.deadline, func() { l.expireJob(added) })
	}
	l.pending = append(l.pending, added.assignment)
	return intake.Verdict{Code: intake.Pending, IsNew: true}
}

// storeInput gives the input to owner's worker, or to all replicas if that worker forwards it.
func (l *Log) storeInput(owner record.Owner, offer *upload.Offer) error {
	found, _ := l.jobsByDigest.Load(offer.RequestDigest)
	current, known := found.(*job)
	if !known {
		return upload.ErrUnknownJob
	} else if offer.InputDigest != current.assignment.Request.InputDigest {
		return upload.ErrMismatch
	}
	l.inputMutex.Lock()
	defer l.inputMutex.Unlock()
	if offer.NoForward && l.pullDelay > 0 {
		pulled := &upload.Offer{RequestDigest: offer.RequestDigest, InputDigest: offer.InputDigest}
		time.AfterFunc(l.pullDelay, func() { _ = l.storeInput(owner, pulled) })
	}
	for _, replica := range l.consortium.Workers {
		holder := replica.Endpoint.Worker.Owner
		receives := holder == owner || !offer.NoForward && slices.Contains(current.assignment.Replicas, replica.Endpoint)
		if !receives || current.expired || replica.Withholding.Load() || slices.Contains(current.holders, holder) {
			continue
		}
		if current.holders = append(current.holders, holder); len(current.holders) == record.VoteQuorum {
			l.scheduleFinish(current)
		}
	}
	return nil
}

// scheduleFinish ends a job after its cost. Jobs of one millisecond share a timer, because thousands
// of goroutines that wait for the log's lock would limit a benchmark. The caller holds inputMutex.
func (l *Log) scheduleFinish(current *job) {
	current.voters = [record.VoteQuorum]record.Owner(current.holders)
	cost := time.Duration(current.assignment.Request.CostMs)*time.Millisecond + l.runDelay
	dueMs := time.Now().Add(cost).UnixMilli()
	if l.running[dueMs] = append(l.running[dueMs], current); len(l.running[dueMs]) > 1 {
		return
	}
	time.AfterFunc(max(cost, time.Millisecond), func() {
		l.inputMutex.Lock()
		finished := l.running[dueMs]
		delete(l.running, dueMs)
		l.inputMutex.Unlock()
		l.applyChange(func() { l.finished = append(l.finished, finished...) })
	})
}

func (l *Log) commitRecords() {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	l.mutex.Lock()
	l.commitScheduled = false
	if l.stalled {
		l.mutex.Unlock()
		return
	}
	entry := l.appendEntry()
	l.mutex.Unlock()
	for _, seat := range l.consortium.Seats {
		if !seat.getFaults().SkipsEntries {
			seat.API.Publish(entry)
		}
	}
	for _, relay := range l.consortium.listRelays() {
		relay.applyChange(func() {})
	}
}

// appendEntry makes the pending records, and the votes and outcomes of the finished jobs, final.
func (l *Log) appendEntry() *record.LedgerEntry {
	id, records := l.consortium.Manifest.ID(), l.pending
	votes := map[record.Digest][]record.SignedVote{}
	for _, current := range l.finished {
		request := &current.assignment.Request
		outcome := &record.Outcome{
			JobID: request.JobID, RequestDigest: current.digest, Status: record.StatusCertified, Output: []byte(request.InputDigest.String() + l.outputPadding),
			Committee: l.consortium.Manifest.GetCommittee(),
		}
		for _, owner := range current.voters {
			vote := l.consortium.NewCountedVote(record.Vote{RequestDigest: current.digest, Worker: record.WorkerID{Owner: owner}, Output: outcome.Output})
			records, votes[current.digest] = append(records, vote), append(votes[current.digest], vote.NewSignedVote(outcome.Output))
			outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: vote.Worker, Height: l.height + 1})
		}
		records = append(records, outcome)
	}
	entry := l.consortium.NewEntryAt(uint64(time.Now().UnixMilli()), uint64(time.Now().Add(l.clockOffset).UnixMilli()), l.last, records...)
	l.last, l.height, l.pending, l.finished = entry, l.height+1, nil, nil
	proofs := make([]*record.Certificate, len(records))
	l.certificates.Store(entry, proofs)
	for index, item := range records {
		switch item := item.(type) {
		case *record.Assignment:
			l.jobs[item.Request.JobID].stored.Ack = &record.Ack{Record: item, Inclusion: entry.ProveRecord(id, index)}
		case *record.Extension:
			stored := &l.jobs[item.JobID].stored
			stored.Extensions = append(stored.Extensions, record.Proven[*record.Extension]{Record: item, Inclusion: entry.ProveRecord(id, index)})
		case *record.Outcome:
			current := l.jobs[item.JobID]
			proof := &record.Certificate{Request: current.assignment.Request, Outcome: record.Proven[*record.Outcome]{Record: item, Inclusion: entry.ProveRecord(id, index)}}
			proof.Votes = votes[item.RequestDigest]
			current.stored.Certificate, proofs[index] = proof, proof
		}
	}
	return entry
}

// GetLastHeight implements deviceapi.Ledger.
func (l *Log) GetLastHeight() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.height
}

// getAppliedHeightLocked includes the entry of the pending records.
func (l *Log) getAppliedHeightLocked() uint64 { return l.height + uint64(min(len(l.pending), 1)) }

// ListGaps implements deviceapi.Ledger.
func (l *Log) ListGaps() []ledger.Range { return nil }

// ListPruned implements deviceapi.Ledger.
func (l *Log) ListPruned() []ledger.Range {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.prunedHeight > 0 {
		return []ledger.Range{{First: 1, Last: l.prunedHeight}}
	}
	return nil
}

// ReadCheckpoints implements deviceapi.Ledger for the height that follows the pruned ones.
func (l *Log) ReadCheckpoints(uint64, int) []record.SignedCheckpoint {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	prunedAtMs := uint64(l.prunedAt.UnixMilli())
	return []record.SignedCheckpoint{{Checkpoint: record.Checkpoint{Height: l.prunedHeight + 1, ClockMs: prunedAtMs, WallTimeMs: prunedAtMs}}}
}

// FindJob implements deviceapi.Ledger.
func (l *Log) FindJob(id record.JobID) (*ledger.Job, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.jobs[id] == nil || l.jobs[id].stored.Ack == nil || l.jobs[id].stored.Ack.Checkpoint.Checkpoint.Height <= l.prunedHeight {
		return nil, ledger.ErrNotFound
	}
	stored := l.jobs[id].stored
	return &stored, nil
}

// FindByReference implements deviceapi.Ledger.
func (l *Log) FindByReference(owner record.Owner, reference string, limit int, match func(*record.Request) bool) (acks []*record.Ack, _ []ledger.Range, _ error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for id, current := range l.jobs {
		if ack := current.stored.Ack; id.Device.Owner == owner && current.assignment.Request.Reference == reference && ack != nil && ack.Checkpoint.Checkpoint.Height > l.prunedHeight &&
			(match == nil || match(&ack.Record.Request)) {
			acks = append(acks, ack)
		}
	}
	slices.SortFunc(acks, func(a, b *record.Ack) int {
		return cmp.Or(cmp.Compare(b.Checkpoint.Checkpoint.Height, a.Checkpoint.Checkpoint.Height), cmp.Compare(b.Index, a.Index))
	})
	return acks[:min(len(acks), limit)], nil, nil
}

// ProveOutcome implements deviceapi.Ledger.
func (l *Log) ProveOutcome(entry *record.LedgerEntry, recordIndex int) (*record.Certificate, error) {
	proofs, _ := l.certificates.Load(entry)
	proof := proofs.([]*record.Certificate)[recordIndex]
	return &record.Certificate{Outcome: proof.Outcome, Votes: proof.Votes}, nil
}
