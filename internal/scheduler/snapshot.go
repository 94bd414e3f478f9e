package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const snapshotVersion = 2

// ErrOpenJobs reports a snapshot of an earlier version that has jobs. Only the earlier rules and kernels can finish them.
var ErrOpenJobs = errors.New("snapshot of earlier rules has unfinished jobs")

// AppendSnapshot appends the canonical encoding of the state to buffer. Principals, workers and jobs
// are in log order. Indexes and load are left out, since Restore derives them.
func (s *Scheduler) AppendSnapshot(buffer []byte) []byte {
	for _, part := range s.ListSnapshotParts() {
		buffer = codec.Append(buffer, part)
	}
	return buffer
}

// Restore is the inverse of AppendSnapshot. It does not retain snapshot. It checks only the structure,
// so the caller must first compare the snapshot's digest with a final checkpoint. It also reads a
// snapshot of version 1 that has no jobs.
func Restore(m *manifest.Manifest, snapshot []byte) (*Scheduler, error) {
	s := New(m)
	var jobsErr error
	err := codec.Decode(snapshot, codec.Func(func(c *codec.Codec) { jobsErr = s.decode(c) }))
	if err = cmp.Or(jobsErr, err); err != nil {
		return nil, fmt.Errorf("scheduler snapshot: %w", err)
	}
	s.updateCapacity()
	return s, nil
}

func encodeVersion(c *codec.Codec) { c.Uint8(new(uint8(snapshotVersion))) }

func (s *Scheduler) codeHeader(c *codec.Codec) {
	codeIntegers(c, &s.clockMs, &s.stepMs, &s.gapMs)
	c.Uint64(&s.highestRound)
	c.Uint64(&s.jobSerial)
	s.accounts.Code(c)
}

// decode reads what the parts of ListSnapshotParts write.
func (s *Scheduler) decode(c *codec.Codec) error {
	var version uint8
	codec.Enum(c, "snapshot version", &version, 1, snapshotVersion)
	s.codeHeader(c)
	for index := range s.owners {
		s.owners[index].decode(c, record.Owner(index))
	}
	jobCount := c.Length("jobs", 0, math.MaxInt32)
	if version < snapshotVersion && jobCount > 0 && c.Err() == nil {
		return ErrOpenJobs
	}
	for index := 0; index < jobCount && c.Err() == nil; index++ {
		j := &job{view: &Job{Request: new(record.Request)}}
		if j.code(c); c.Err() == nil {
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

func (o *ownerState) codeHeader(c *codec.Codec) {
	o.budget.code(c)
	c.Uint64(&o.lastRound)
	c.Bool(&o.silent)
	o.standing.Code(c)
	o.certifiedRate.Code(c)
	c.Bool(&o.lacksInputs)
	codeIntegers(c, &o.lastBlockMs, &o.hedgeDebtMs, &o.rescueDebtMilli, &o.jobsSinceShadow, &o.nextContradictionMs, &o.fleet.assignedCostMs)
	c.Uint64(&o.evidenceCount)
	for kind := range o.nextEvidenceMs {
		c.Int64(&o.nextEvidenceMs[kind])
	}
}

func codeWorkers(c *codec.Codec, workers *[]*worker) {
	codec.List(c, "workers", workers, math.MaxUint16, func(w **worker, c *codec.Codec) {
		codec.Pointer(c, "worker", w, (*worker).code)
	})
}

func (o *ownerState) decode(c *codec.Codec, owner record.Owner) {
	o.codeHeader(c)
	var principals []*principal
	var workers []*worker
	codec.List(c, "principals", &principals, math.MaxInt32, func(p **principal, c *codec.Codec) {
		codec.Pointer(c, "principal", p, (*principal).code)
	})
	codeWorkers(c, &workers)
	if c.Err() != nil {
		return
	}
	for _, restored := range principals {
		o.directory.add(restored)
	}
	for index, restored := range workers {
		if expected := (record.WorkerID{Owner: owner, Index: uint16(index)}); restored.endpoint.Worker != expected {
			c.Failf("worker %v is at the position of worker %v", restored.endpoint.Worker, expected)
		}
		o.fleet.add(restored)
		o.fleet.setState(restored, restored.state, restored.slots)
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

func (w *worker) code(c *codec.Codec) {
	codec.Pointer(c, "endpoint", &w.endpoint, (*record.Endpoint).Code)
	c.Text("worker name", &w.name, record.MaxNameBytes)
	c.Uint32(&w.revision)
	codec.Enum(c, "worker state", &w.state, payload.WorkerDown, payload.WorkerDraining)
	c.Uint16(&w.slots)
	c.Fixed(w.missCounts[:])
	for index := range w.avoidUntilMs {
		c.Int64(&w.avoidUntilMs[index])
	}
}

func (j *job) code(c *codec.Codec) {
	j.view.Request.Code(c)
	j.view.RequestDigest.Code(c)
	codec.Optional(c, "relay", &j.view.Relay, (*record.Endpoint).Code)
	codec.List(c, "replicas", &j.view.Replicas, record.OwnerCount*maxWorkersPerOwner, (*record.Endpoint).Code)
	c.Uint64(&j.serial)
	c.Uint16(&j.position)
	codeIntegers(c, &j.costMs, &j.assignedMs, &j.inputReadyMs, &j.inputDueMs, &j.firstVoteMs, &j.allOwnersMs, &j.retryMs, &j.wakeMs)
	codec.Enum(c, "input state", &j.input, inputExpected, inputMissing)
	codec.Enum(c, "shortage", &j.shortage, 0, record.ReasonAllOwners)
	c.Bool(&j.ended)
	codec.Enum(c, "job class", &j.class, classOrdinary, classExcess)
	for index := range j.runs {
		j.runs[index].code(c)
		j.holdCauses[index].Code(c)
	}
	codec.List(c, "outputs", &j.outputs, record.OwnerCount, func(output *[]byte, c *codec.Codec) {
		c.Bytes("output", output, record.MaxOutputBytes)
		if c.Decoding() {
			*output = append([]byte(nil), *output...)
		}
	})
}

func (r *run) code(c *codec.Codec) {
	codec.Enum(c, "run state", &r.state, runUnassigned, runEnded)
	if r.state == runUnassigned {
		return
	}
	c.Uint16(&r.workerIndex)
	c.Uint8(&r.attemptCount)
	codec.Enum(c, "late steps", &r.lateSteps, 0, maxLateSteps)
	c.Bool(&r.awaited)
	c.Bool(&r.shadow)
	c.Bool(&r.outlivesJob)
	c.Bool(&r.queued)
	c.Bool(&r.lateInput)
	codec.Enum(c, "output index", &r.outputIndex, 0, record.OwnerCount-1)
	c.Uint64(&r.voteHeight)
	c.Int64(&r.startMs)
}

// restoreJob links a decoded job into the indexes and the derived load.
func (s *Scheduler) restoreJob(c *codec.Codec, j *job) {
	id := j.view.Request.JobID
	j.deviceOwner, j.device = id.Device.Owner, s.owners[id.Device.Owner].directory.devices[id.Device.Name]
	if j.device == nil || s.jobs.byDigest[j.view.RequestDigest] != nil {
		c.Failf("job %s is listed twice, or its device is not enrolled", s.manifest.FormatJobID(id))
		return
	}
	for owner := range record.Owner(record.OwnerCount) {
		if j.acceptsVote(owner) && s.getWorker(record.WorkerID{Owner: owner, Index: j.runs[owner].workerIndex}) == nil {
			c.Failf("job %s has a run on worker %d of owner %d, which is not enrolled", s.manifest.FormatJobID(id), j.runs[owner].workerIndex, owner)
			return
		}
	}
	s.jobs.add(j)
	s.countJob(j, 1)
}
