// Package jobtrace records the steps of jobs: the newest ones of all jobs in memory, for the status page,
// and those of sampled jobs for an exporter, such as that of package tracing.
//
// Invariants:
//   - Whether a job is sampled depends only on its request digest and the ratio, so parties pass no trace context.
//     The sample of a lower ratio is a subset of that of a higher one.
//   - Recording does no I/O and calls nothing of the caller's, so it is allowed under any lock.
//   - The package imports no exporter, so a device that does not trace links none.
package jobtrace

import (
	"encoding/binary"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// IsSampled reports whether the job with requestDigest is in the sample of ratio, which is from 0 to 1. The rule is that
// of OpenTelemetry's TraceIDRatioBased sampler, for a trace ID of the digest's first 16 bytes.
func IsSampled(requestDigest record.Digest, ratio float64) bool {
	return binary.BigEndian.Uint64(requestDigest[8:16])>>1 < uint64(ratio*(1<<63))
}

// Exporter takes the events of sampled jobs. It must be safe for concurrent use.
type Exporter interface {
	// GetSampleRatio returns the share of the jobs to sample.
	GetSampleRatio() float64
	// AddEvent must not block.
	AddEvent(requestDigest record.Digest, event Event)
}

// Recorder records the events of one party. It is safe for concurrent use, and a nil Recorder records nothing.
type Recorder struct {
	exporter    Exporter
	sampleRatio float64
	history     history
}

// NewRecorder returns a Recorder that keeps at least the newest historyEventCount events, at 16 bytes each. exporter may be nil.
func NewRecorder(exporter Exporter, historyEventCount int) *Recorder {
	r := &Recorder{exporter: exporter, history: history{maxChunkCount: (historyEventCount + chunkEventCount - 1) / chunkEventCount}}
	if exporter != nil {
		r.sampleRatio = exporter.GetSampleRatio()
	}
	return r
}

func (r *Recorder) isExported(requestDigest record.Digest) bool {
	return r != nil && IsSampled(requestDigest, r.sampleRatio)
}

// Record records a step that happens now.
func (r *Recorder) Record(requestDigest record.Digest, kind Kind) {
	r.RecordValue(requestDigest, kind, 0)
}

// RecordValue is Record for a kind with a value.
func (r *Recorder) RecordValue(requestDigest record.Digest, kind Kind, value int) {
	isExported, isKept := r.isExported(requestDigest), r != nil && r.history.maxChunkCount > 0
	if !isExported && !isKept {
		return
	}
	event := Event{Kind: kind, Time: time.Now(), Value: value}
	if isKept {
		r.history.addEvent(requestDigest, event)
	}
	if isExported {
		r.exporter.AddEvent(requestDigest, event)
	}
}

// RecordCompletion exports the two ends of a device's wait. The start comes this late because a conflict can change
// the request's digest. proof is nil if the job has no outcome.
func (r *Recorder) RecordCompletion(requestDigest record.Digest, request *record.Request, submittedAt time.Time, proof *record.Certificate) {
	if !r.isExported(requestDigest) {
		return
	}
	end := Event{Kind: Failed, Time: time.Now()}
	if proof != nil && proof.Outcome.Record.Status == record.StatusCertified {
		end.Kind = Certified
		for index := range proof.Votes {
			end.Value |= 1 << proof.Votes[index].Vote.Worker.Owner
		}
	} else if proof != nil {
		end.Value = int(proof.Outcome.Record.Status)
	}
	r.exporter.AddEvent(requestDigest, Event{Kind: Submitted, Time: submittedAt, Request: request})
	r.exporter.AddEvent(requestDigest, end)
}

// RecordCommit exports the extensions and outcomes among the records of one commit, and the assignments of owner's devices,
// each of which costs a hash. It keeps none of them in memory, since the ledger has them.
func (r *Recorder) RecordCommit(id record.ConsortiumID, owner record.Owner, records []record.Record) {
	if r == nil || r.exporter == nil {
		return
	}
	now := time.Now()
	export := func(requestDigest record.Digest, kind Kind, value int) {
		if r.isExported(requestDigest) {
			r.exporter.AddEvent(requestDigest, Event{Kind: kind, Time: now, Value: value})
		}
	}
	for _, item := range records {
		switch item := item.(type) {
		case *record.Assignment:
			if item.Request.JobID.Device.Owner == owner {
				export(id.Hash(&item.Request), Assigned, 0)
			}
		case *record.Extension:
			export(item.RequestDigest, Extended, int(item.Reason))
		case *record.Outcome:
			export(item.RequestDigest, Decided, int(item.Status))
		}
	}
}

// ListEvents returns the events of one job that are still in memory, oldest first. It reads the whole history, without a lock.
func (r *Recorder) ListEvents(requestDigest record.Digest) []Event {
	if r == nil {
		return nil
	}
	return r.history.listEvents(requestDigest)
}
