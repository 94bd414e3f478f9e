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
	// minSnapshotVersion is the oldest version with the present layout. A field that a later version adds must be decoded only from that version on.
	minSnapshotVersion = directJobsVersion
	formerKeysVersion  = 52
	departureVersion   = 52
)

// ErrOpenJobs reports a snapshot of version 1 that has jobs. Only that version's rules and kernels can finish them.
var ErrOpenJobs = errors.New("snapshot of rules version 1 has unfinished jobs")

// AppendSnapshot appends the canonical encoding of the state to buffer. Principals, workers and jobs
// are in log order. Indexes and load are left out, since Restore derives them.
func (s *Scheduler) AppendSnapshot(buffer []byte) []byte {
	for _, part := range s.ListSnapshotParts() {
		buffer = codec.Append(buffer, part.code)
	}
	return buffer
}

// Restore is the inverse of AppendSnapshot. It does not retain snapshot. It checks only the structure,
// so the caller must first compare the snapshot's digest with a final checkpoint. It also reads the
// versions from minSnapshotVersion, and those of the releases.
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
	s.standing.Code(c)
	s.codeOffenses(c)
	s.releases.code(c, version)
	s.jobs.codeOutputAccounts(c)
	s.codeWaitingRequests(c, version)
}

// decode reads what the parts of ListSnapshotParts write.
func (s *Scheduler) decode(c *codec.Codec) error {
	var version uint8
	decodeJob := (*job).code
	switch c.Uint8(&version); {
	case version == 1:
		s.decodeVersion1(c)
	case version >= minEstimatesVersion && version <= maxEstimatesVersion:
		s.decodeWithEstimates(c, version)
		decodeJob = func(j *job, c *codec.Codec) { j.decodeWithEstimates(c, version) }
	case version >= minSnapshotVersion && version <= snapshotVersion:
		s.codeHeader(c, version)
		for owner := range record.Owner(record.OwnerCount) {
			s.codeOwner(c, owner, version)
			s.decodeMembers(c, owner, version, (*fleet.Worker).Code)
		}
		if version == directJobsVersion {
			decodeJob = (*job).decodeWithDirectState
			for owner := range record.Owner(record.OwnerCount) {
				s.retainOffers(owner)
			}
		}
	default:
		c.Failf("snapshot version is %d, expected 1, %d to %d, or %d to %d", version, minEstimatesVersion, maxEstimatesVersion, minSnapshotVersion, snapshotVersion)
	}
	jobCount := c.Length("jobs", 0, math.MaxInt32)
	if version == 1 && jobCount > 0 && c.Err() == nil {
		return ErrOpenJobs
	}
	for index := 0; index < jobCount && c.Err() == nil; index++ {
		j := &job{view: &Job{Request: new(record.Request)}}
		if decodeJob(j, c); c.Err() == nil {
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
func (s *Scheduler) codeOwner(c *codec.Codec, owner record.Owner, version uint8) {
	author, group := &s.authors[owner], &s.fleet.Groups[owner]
	author.budget.Code(c)
	c.Uint64(&author.lastRound)
	codeIntegers(c, &author.lastBlockMs, &s.accusations[owner].nextContradictionMs, &s.directories[owner].reservedCount, &group.LastVoteMs, &s.jobs.nextShadowsMs[owner])
	if version == directJobsVersion {
		skipBytes(c, 8) // The time of the next direct job.
	} else {
		group.RetainedOffers.Code(c)
	}
	s.accusations[owner].codeEvidence(c)
	if c.Bool(&group.IsSilent); version >= departureVersion {
		c.Int64(&s.directories[owner].departedMs)
	}
}

func codeWorkers(c *codec.Codec, workers *[]*fleet.Worker, codeWorker func(*fleet.Worker, *codec.Codec)) {
	codec.List(c, "workers", workers, math.MaxUint16, func(w **fleet.Worker, c *codec.Codec) {
		codec.Pointer(c, "worker", w, codeWorker)
	})
}

// decodeMembers reads the owner's principals and workers.
func (s *Scheduler) decodeMembers(c *codec.Codec, owner record.Owner, version uint8, codeWorker func(*fleet.Worker, *codec.Codec)) {
	var principals []*principal
	var workers []*fleet.Worker
	codec.List(c, "principals", &principals, math.MaxInt32, func(p **principal, c *codec.Codec) {
		codec.Pointer(c, "principal", p, func(p *principal, c *codec.Codec) { p.code(c, version) })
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
		s.fleet.Groups[owner].AddWorker(restored)
	}
	s.codeFormerWorkerKeys(c, owner, version)
}

// codeFormerWorkerKeys follows the owner's workers.
func (s *Scheduler) codeFormerWorkerKeys(c *codec.Codec, owner record.Owner, version uint8) {
	for _, w := range s.fleet.Groups[owner].Workers {
		former := s.directories[owner].formerWorkerKeys[w.Name]
		if codeFormerKeys(c, &former, w.Endpoint.TLSKey, version); c.Decoding() {
			s.directories[owner].formerWorkerKeys[w.Name] = former
		}
	}
}

func codeFormerKeys(c *codec.Codec, former *keyFilter, currentKey record.PublicKey, version uint8) {
	if version >= formerKeysVersion {
		former.code(c)
	} else if currentKey == (record.PublicKey{}) {
		*former = unknownKeys
	}
}

func (p *principal) code(c *codec.Codec, version uint8) {
	codec.Enum(c, "role", &p.role, record.RoleDevice, record.RoleReader)
	c.Text("principal name", &p.name, record.MaxNameBytes)
	p.Key.Code(c)
	c.Uint32(&p.revision)
	c.Uint64(&p.Sequence)
	if p.Sequence > 0 {
		p.Digest.Code(c)
	}
	codeFormerKeys(c, &p.formerKeys, p.Key, version)
}

// codeIdentity lists the fields with which a job begins in every snapshot version.
func (j *job) codeIdentity(c *codec.Codec) {
	j.view.Request.Code(c)
	j.view.RequestDigest.Code(c)
	codec.Optional(c, "relay", &j.view.Relay, (*record.Endpoint).Code)
	codec.List(c, "replicas", &j.view.Replicas, record.OwnerCount*maxWorkersPerOwner, (*record.Endpoint).Code)
	codec.Optional(c, "kernel digest", &j.KernelDigest, (*record.Digest).Code)
	c.Uint64(&j.serial)
	c.Uint16(&j.Position)
	j.class.Code(c)
	codeIntegers(c, &j.CostMs, &j.assignedMs)
}

func (j *job) code(c *codec.Codec) {
	j.codeIdentity(c)
	codeIntegers(c, &j.firstVoteMs, &j.retryMs, &j.wakeMs, &j.extraOutputBytes)
	c.Bool(&j.isRelayed)
	c.Bool(&j.isHedged)
	c.Bool(&j.isLate)
	codec.Enum(c, "shortage", &j.shortage, 0, record.ReasonAllOwners)
	j.codeRuns(c, func(r *run) {
		c.Bool(&r.isBound)
		codec.Enum(c, "verdict", &r.verdict, verdictNone, verdictExempt)
		c.Bool(&r.isShadow)
		r.codeResult(c)
	})
}

// codeRuns lists the fields with which a job ends in every snapshot version.
func (j *job) codeRuns(c *codec.Codec, codeAttempt func(*run)) {
	c.Bool(&j.hasEnded)
	for index := range j.runs {
		r := &j.runs[index]
		if codec.Enum(c, "run state", &r.state, runUnassigned, runEnded); r.state != runUnassigned {
			c.Uint16(&r.workerIndex)
			c.Uint8(&r.attemptCount)
			codeAttempt(r)
		}
		codec.Enum(c, "input state", &j.inputStates[index], 0, payload.InputPresentWithoutKernel)
	}
	codec.List(c, "outputs", &j.outputs, record.OwnerCount, func(output *[]byte, c *codec.Codec) {
		c.Bytes("output", output, record.MaxOutputBytes)
		if c.Decoding() {
			*output = append([]byte(nil), *output...)
		}
	})
}

func (r *run) codeResult(c *codec.Codec) {
	codec.Enum(c, "output index", &r.outputIndex, 0, record.OwnerCount-1)
	c.Uint64(&r.voteHeight)
	payload.CodeKernelFault(c, &r.kernelFault)
	c.Int64(&r.startMs)
}

// restoreJob links a decoded job into the indexes and the derived state.
func (s *Scheduler) restoreJob(c *codec.Codec, j *job) {
	id := j.view.Request.JobID
	j.DeviceOwner = id.Device.Owner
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
		j.countRun(r, 1)
	}
}
