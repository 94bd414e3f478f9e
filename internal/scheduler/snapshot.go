package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	snapshotVersion = manifest.RulesVersion
	// minSnapshotVersion is the oldest version that Restore reads with its jobs, as a staged upgrade requires. A
	// field that a later version adds must be decoded only from that version on.
	minSnapshotVersion = 12
	// confirmedDelaysVersion is the first with the confirmed waits and the owners' observed slowdowns.
	confirmedDelaysVersion = 14
	// orderingVersion is the first with each job's ordering time.
	orderingVersion = 18
	// delegationsVersion is the first with the workers' delegations.
	delegationsVersion = 29
	// acceptedRunsVersion is the first with the runs that relays have bound.
	acceptedRunsVersion = 31
	// deliveryVersion is the first with the owners' delivered work and absences, and the runs' weighted waits.
	deliveryVersion = 30
	// excessVersion is the first with the avoided owners' demand beyond their shares.
	excessVersion = 32
	// floodTimeVersion is the first with the duration of that demand.
	floodTimeVersion = 33
	// lastVoteVersion is the first with the time of each owner's last vote.
	lastVoteVersion = 37
)

// ErrOpenJobs reports a snapshot of version 1 that has jobs. Only that version's rules and kernels can finish them.
var ErrOpenJobs = errors.New("snapshot of rules version 1 has unfinished jobs")

// AppendSnapshot appends the canonical encoding of the state to buffer. Principals, workers and jobs
// are in log order. Indexes and load are left out, since Restore derives them.
func (s *Scheduler) AppendSnapshot(buffer []byte) []byte {
	for _, part := range s.ListSnapshotParts() {
		buffer = codec.Append(buffer, part)
	}
	return buffer
}

// Restore is the inverse of AppendSnapshot. It does not retain snapshot. It checks only the structure,
// so the caller must first compare the snapshot's digest with a final checkpoint. It also reads the
// versions from minSnapshotVersion, and a snapshot of version 1 that has no jobs.
func Restore(m *manifest.Manifest, snapshot []byte) (*Scheduler, error) {
	s := New(m)
	var jobsErr error
	err := codec.Decode(snapshot, codec.Func(func(c *codec.Codec) { jobsErr = s.decode(c) }))
	if err = cmp.Or(jobsErr, err); err != nil {
		return nil, fmt.Errorf("scheduler snapshot: %w", err)
	}
	s.updateReleases()
	s.updateDerivedState()
	return s, nil
}

func encodeVersion(c *codec.Codec) { c.Uint8(new(uint8(snapshotVersion))) }

func (s *Scheduler) codeCounters(c *codec.Codec) {
	codeIntegers(c, &s.clock.nowMs, &s.clock.stepMs, &s.clock.gapMs)
	c.Uint64(&s.highestRound)
	c.Uint64(&s.jobs.lastSerial)
}

func (s *Scheduler) codeHeader(c *codec.Codec, version uint8) {
	s.codeCounters(c)
	s.accounts.Code(c)
	s.jobs.codeUserKernels(c)
	if version >= confirmedDelaysVersion {
		s.jobs.confirmedDelays.Code(c)
		s.accounts.CodeSlowdowns(c)
	}
	if version >= offensesVersion {
		s.codeOffenses(c)
	}
	if version >= deliveryVersion {
		s.accounts.CodeDeliveries(c)
		for index := range s.jobs.absences {
			s.jobs.absences[index].Code(c)
		}
	}
	if version >= excessVersion {
		s.accounts.CodeExcesses(c)
	}
	if version >= floodTimeVersion {
		s.accounts.CodeFloodTimes(c)
	}
	if version >= releasesVersion {
		s.releases.code(c)
		s.jobs.codeOutputAccounts(c)
	}
	for index := 0; index < len(s.fleet) && version >= lastVoteVersion; index++ {
		c.Int64(&s.fleet[index].LastVoteMs)
	}
	if version >= waitingVersion {
		s.codeWaitingRequests(c)
	}
}

func (s *Scheduler) encodeHeader(c *codec.Codec) { s.codeHeader(c, snapshotVersion) }

// decode reads what the parts of ListSnapshotParts write.
func (s *Scheduler) decode(c *codec.Codec) error {
	var version uint8
	switch c.Uint8(&version); {
	case version == 1:
		s.decodeVersion1(c)
	case version >= minSnapshotVersion && version <= snapshotVersion:
		s.codeHeader(c, version)
		for owner := range record.Owner(record.OwnerCount) {
			s.codeOwner(c, owner)
			s.decodeMembers(c, owner, newWorkerCoder(version))
		}
	default:
		c.Failf("snapshot version is %d, expected 1, or %d to %d", version, minSnapshotVersion, snapshotVersion)
	}
	jobCount := c.Length("jobs", 0, math.MaxInt32)
	if version == 1 && jobCount > 0 && c.Err() == nil {
		return ErrOpenJobs
	}
	for index := 0; index < jobCount && c.Err() == nil; index++ {
		j := &job{view: &Job{Request: new(record.Request)}}
		if j.code(c, version); c.Err() == nil {
			s.restoreJob(c, j)
		}
	}
	return nil
}

func codeIntegers(c *codec.Codec, values ...*int64) {
	for _, value := range values {
		c.Int64(value)
	}
}

// codeOwner lists the owner's fields in every part, other than its principals and workers.
func (s *Scheduler) codeOwner(c *codec.Codec, owner record.Owner) {
	author, group, shadows := &s.authors[owner], &s.fleet[owner], &s.jobs.shadowSchedules[owner]
	author.budget.Code(c)
	c.Uint64(&author.lastRound)
	codeIntegers(c, &author.lastBlockMs, &s.jobs.hedgeDebtsMicros[owner], &shadows.jobCount, &s.accusations[owner].nextContradictionMs)
	shadows.lastOwner.Code(c)
	s.accusations[owner].codeEvidence(c)
	s.standings[owner].Code(c)
	c.Int64(&s.directories[owner].reservedCount)
	c.Bool(&group.IsSilent)
	for class := range group.AssignedCostsMs {
		c.Int64(&group.AssignedCostsMs[class])
	}
}

func newWorkerCoder(version uint8) func(*fleet.Worker, *codec.Codec) {
	return func(w *fleet.Worker, c *codec.Codec) {
		if w.Code(c); version >= delegationsVersion {
			w.Delegations.Code(c)
		}
	}
}

func codeWorkers(c *codec.Codec, workers *[]*fleet.Worker, codeWorker func(*fleet.Worker, *codec.Codec)) {
	codec.List(c, "workers", workers, math.MaxUint16, func(w **fleet.Worker, c *codec.Codec) {
		codec.Pointer(c, "worker", w, codeWorker)
	})
}

// decodeMembers reads the owner's principals and workers.
func (s *Scheduler) decodeMembers(c *codec.Codec, owner record.Owner, codeWorker func(*fleet.Worker, *codec.Codec)) {
	var principals []*principal
	var workers []*fleet.Worker
	codec.List(c, "principals", &principals, math.MaxInt32, func(p **principal, c *codec.Codec) {
		codec.Pointer(c, "principal", p, (*principal).code)
	})
	codeWorkers(c, &workers, codeWorker)
	if c.Err() != nil {
		return
	}
	for _, restored := range principals {
		s.directories[owner].add(restored)
	}
	for index, restored := range workers {
		if expected := (record.WorkerID{Owner: owner, Index: uint16(index)}); restored.Endpoint.Worker != expected {
			c.Failf("worker %v is at the position of worker %v", restored.Endpoint.Worker, expected)
		}
		s.fleet[owner].AddWorker(restored)
	}
}

func (p *principal) code(c *codec.Codec) {
	codec.Enum(c, "role", &p.role, record.RoleDevice, record.RoleReader)
	c.Text("principal name", &p.name, record.MaxNameBytes)
	p.Key.Code(c)
	c.Uint32(&p.revision)
	c.Uint64(&p.Sequence)
	if p.Sequence > 0 {
		p.Digest.Code(c)
	}
}

func (j *job) encode(c *codec.Codec) { j.code(c, snapshotVersion) }

func (j *job) code(c *codec.Codec, version uint8) {
	j.view.Request.Code(c)
	j.view.RequestDigest.Code(c)
	codec.Optional(c, "relay", &j.view.Relay, (*record.Endpoint).Code)
	codec.List(c, "replicas", &j.view.Replicas, record.OwnerCount*maxWorkersPerOwner, (*record.Endpoint).Code)
	codec.Optional(c, "kernel digest", &j.KernelDigest, (*record.Digest).Code)
	c.Uint64(&j.serial)
	c.Uint16(&j.Position)
	j.Class.Code(c)
	codeIntegers(c, &j.CostMs, &j.assignedMs, &j.predictedEndMs, &j.firstVoteMs, &j.sharedDelayMs, &j.retryMs, &j.wakeMs)
	if version >= orderingVersion {
		c.Int64(&j.orderingMs)
	}
	if version >= releasesVersion && j.KernelDigest != nil {
		c.Int64(&j.extraOutputBytes)
	}
	codec.Enum(c, "shortage", &j.shortage, 0, record.ReasonAllOwners)
	c.Bool(&j.isStalled)
	c.Bool(&j.hasArrived)
	c.Bool(&j.hasEnded)
	for index := range j.runs {
		j.runs[index].code(c, version)
		codec.Enum(c, "input state", &j.inputStates[index], 0, payload.InputPresentWithoutKernel)
	}
	codec.List(c, "outputs", &j.outputs, record.OwnerCount, func(output *[]byte, c *codec.Codec) {
		c.Bytes("output", output, record.MaxOutputBytes)
		if c.Decoding() {
			*output = append([]byte(nil), *output...)
		}
	})
}

func (r *run) code(c *codec.Codec, version uint8) {
	codec.Enum(c, "run state", &r.state, runUnassigned, runEnded)
	if r.state == runUnassigned {
		return
	}
	c.Uint16(&r.workerIndex)
	c.Uint8(&r.attemptCount)
	codec.Enum(c, "score state", &r.score, scoreOpen, scoreSettled)
	for _, flag := range []*bool{&r.isAwaited, &r.isShadow, &r.outlivesJob, &r.isLoad, &r.isExcused} {
		c.Bool(flag)
	}
	if version >= acceptedRunsVersion {
		c.Bool(&r.isAccepted)
	}
	codec.Enum(c, "output index", &r.outputIndex, 0, record.OwnerCount-1)
	c.Uint64(&r.voteHeight)
	payload.CodeKernelFault(c, &r.kernelFault)
	codeIntegers(c, &r.readyMs, &r.waitMs, &r.runMs)
	if version >= deliveryVersion {
		c.Int64(&r.weightedWaitMs)
	}
}

// restoreJob links a decoded job into the indexes and the derived state.
func (s *Scheduler) restoreJob(c *codec.Codec, j *job) {
	id := j.view.Request.JobID
	j.standing = s.jobs.findStanding(id.Device.Owner, j.KernelDigest)
	j.Request, j.DeviceOwner, j.DelaysMs = j.view.Request, id.Device.Owner, &j.standing.DelaysMs
	if j.device = s.directories[j.DeviceOwner].devices[id.Device.Name]; j.device == nil || s.jobs.table.byDigest[j.view.RequestDigest] != nil {
		c.Failf("job %s is listed twice, or its device is not enrolled", s.manifest.FormatJobID(id))
		return
	}
	for owner := range record.Owner(record.OwnerCount) {
		r := &j.runs[owner]
		if r.worker = s.fleet.FindWorker(record.WorkerID{Owner: owner, Index: r.workerIndex}); r.worker == nil && j.acceptsVote(owner) {
			c.Failf("job %s has a run on worker %d of owner %d, which is not enrolled", s.manifest.FormatJobID(id), r.workerIndex, owner)
			return
		}
	}
	s.jobs.table.add(j)
	s.jobs.countWork(j, 1)
	for r := range j.iteratePendingRuns {
		s.jobs.countRun(j, r, 1)
	}
}
