package client

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/record"
)

// This file passes a job's events from its transmission to its proxy: directly within a process, and otherwise through LOCALID.report.

const reportExtension = ".report"

// jobReport is what the sender knows about one request. Its file is not synced: the sender restores it, or sends the request again.
type jobReport struct {
	requestDigest record.Digest
	uploadedBytes uint32
	notice        notice
	// proofs holds the ack, and then the outcome.
	proofs deviceprotocol.AnswerBatch
}

// notice is the newest event without a proof. kind is AnswerRefused, AnswerUnauthorized or AnswerArchived.
type notice struct {
	// id is random, or 0 if there was no such event.
	id           uint64
	kind         deviceprotocol.AnswerKind
	retryAfterMs uint32
	reason       string
}

// Code lists the stored fields.
func (r *jobReport) Code(c *codec.Codec) {
	r.requestDigest.Code(c)
	c.Uint32(&r.uploadedBytes)
	c.Uint64(&r.notice.id)
	codec.Enum(c, "notice kind", &r.notice.kind, 0, deviceprotocol.AnswerArchived)
	c.Uint32(&r.notice.retryAfterMs)
	c.Text("reason", &r.notice.reason, maxStoredTextBytes)
	r.proofs.Code(c)
}

func (r *jobReport) isFinal() bool {
	return r.notice.kind == deviceprotocol.AnswerArchived || slices.ContainsFunc(r.proofs, func(proof deviceprotocol.Answer) bool { return proof.Kind.IsFinal() })
}

// addEvent ignores the other errors, which the owner of the job learns from the state file.
func (r *jobReport) addEvent(event Event) {
	switch {
	case event.Kind == EventAck:
		r.proofs = append(r.proofs, deviceprotocol.Answer{Kind: deviceprotocol.AnswerAck, Ack: event.Ack})
	case event.Kind == EventOutcome:
		r.proofs = append(r.proofs, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: event.Result.Certificate})
	case event.Kind == EventUpload:
		r.uploadedBytes = uint32(event.UploadedBytes)
	case event.Kind == EventRefusal:
		r.notice = notice{rand.Uint64() | 1, deviceprotocol.AnswerRefused, uint32(event.Refusal.RetryAfter.Milliseconds()), sanitizeText(event.Refusal.Reason)}
	case errors.Is(event.Err, ErrUnauthorized):
		r.notice = notice{id: rand.Uint64() | 1, kind: deviceprotocol.AnswerUnauthorized}
	case errors.Is(event.Err, ErrArchived):
		r.notice = notice{id: rand.Uint64() | 1, kind: deviceprotocol.AnswerArchived}
	}
}

// loadReport returns an empty report unless the file is about the request with requestDigest. It verifies no proof.
func (o *outboxDirectory) loadReport(localID uint64, requestDigest record.Digest) *jobReport {
	report := new(jobReport)
	if found, err := o.loadFile(formatJobPath(o.path, localID, reportExtension), report); !found || err != nil || report.requestDigest != requestDigest {
		return new(jobReport)
	}
	return report
}

// restoreReport writes report unless its file has that content, and reports whether it has it then.
func (o *outboxDirectory) restoreReport(localID uint64, report *jobReport) bool {
	path, expected := formatJobPath(o.path, localID, reportExtension), o.encodeFile(report)
	isStored := func() bool {
		content, _ := o.files.ReadFile(path) // The other processes cannot read it either.
		return bytes.Equal(content, expected)
	}
	if isStored() {
		return true
	}
	o.writeUnsyncedFile(path, report)
	return isStored()
}

// restoreReports makes the sender repair the reports of the other processes' jobs in stored, which have no other source of
// events. If it cannot, as on a full disk, it offers them its role once no upload advances. The caller holds outboxLock.
func (d *Device) restoreReports(stored *outbox) {
	o, reports := d.directory, map[uint64]jobReport{}
	var finishedEarlier []outboxEntry
	d.shard.mutex.Lock()
	for _, entry := range stored.entries {
		switch h := d.transmissions[entry.localID]; {
		case h == nil || o.claimed[entry.localID]:
		case h.report == nil:
			finishedEarlier = append(finishedEarlier, entry)
		case h.report.requestDigest == h.digest:
			reports[entry.localID] = *h.report
		}
	}
	d.shard.mutex.Unlock()
	o.role.hasUnwrittenReport = false
	for localID, report := range reports {
		o.role.hasUnwrittenReport = !o.restoreReport(localID, &report) || o.role.hasUnwrittenReport
	}
	for _, entry := range finishedEarlier {
		if !o.loadReport(entry.localID, d.shard.client.manifest.ID().Hash(entry.request)).isFinal() {
			d.shard.mutex.Lock()
			delete(d.transmissions, entry.localID) // The job starts again.
			d.shard.mutex.Unlock()
		}
	}
}

// publishEvent takes an event of the transmission h. The caller holds the shard's mutex.
func (h *Handle) publishEvent(event Event) {
	d := h.device
	if h.report.requestDigest != h.digest {
		*h.report = jobReport{requestDigest: h.digest}
	}
	switch h.report.addEvent(event); event.Kind {
	case EventAck:
		d.ackedDigests = append(d.ackedDigests, h.digest)
		d.progressAt = max(d.progressAt, d.shard.now+h.computeCost())
	case EventUpload, EventOutcome:
		if d.progressAt = max(d.progressAt, d.shard.now); event.UploadedBytes < event.InputBytes {
			d.partialUploadAt = d.shard.now
		}
	case EventError:
		if h.isDone() && !h.report.isFinal() && d.transmissions[h.localID] == h {
			delete(d.transmissions, h.localID) // The job starts again if it stays in the outbox.
		}
	}
	if proxy := d.proxies[h.localID]; proxy != nil {
		proxy.applyReport(h.report)
	}
	h.queueStore()
}

// readReport verifies and applies the report of another process. It takes the shard's mutex, and reports whether the proxy h has changed.
func (h *Handle) readReport() bool {
	d, s := h.device, h.device.shard
	s.mutex.Lock()
	about, hasAck := subject{h.request, h.digest}, h.ack != nil
	s.mutex.Unlock()
	report := d.directory.loadReport(h.localID, about.digest)
	report.proofs = slices.DeleteFunc(report.proofs, func(proof deviceprotocol.Answer) bool { return hasAck && proof.Kind == deviceprotocol.AnswerAck })
	for index := range report.proofs {
		if err := s.client.verifyAnswer(&report.proofs[index], about); err != nil {
			if isUnknownEpoch(err) {
				// The sender stores the proofs that it learns, and this process may have no network. The next poll tries again.
				_ = epochs.LoadFile(vfs.Default, filepath.Dir(d.directory.path), s.client.manifest)
				s.client.startUpdate()
			}
			return false
		}
	}
	s.lock()
	defer s.unlock()
	return h.applyReport(report)
}

// applyReport gives the proxy h the events that it lacks, and reports whether there were any. The caller holds the shard's mutex.
func (h *Handle) applyReport(report *jobReport) bool {
	if h.ended || report.requestDigest != h.digest {
		return false
	}
	d, previous, previousAck := h.device, h.applied, h.ack
	h.applied.notice, h.applied.uploadedBytes = report.notice, report.uploadedBytes
	isNewNotice := report.notice.id != previous.notice.id
	if isNewNotice && report.notice.kind == deviceprotocol.AnswerRefused && h.ack == nil {
		h.emitEvent(Event{Kind: EventRefusal, Refusal: h.describeRefusal(nil)})
	}
	if report.uploadedBytes != previous.uploadedBytes {
		h.emitEvent(Event{Kind: EventUpload, UploadedBytes: int(report.uploadedBytes), InputBytes: int(h.request.InputBytes)})
	}
	for _, proof := range report.proofs {
		if proof.Kind == deviceprotocol.AnswerAck && h.ack == nil {
			h.ack, d.ackedDigests = proof.Ack, append(d.ackedDigests, h.digest)
			d.head.raiseTo(head{h.request.JobID.Sequence, h.digest})
			h.emitEvent(Event{Kind: EventAck, Ack: h.ack})
			fireSignal(&h.acked)
		} else if proof.Kind == deviceprotocol.AnswerOutcome {
			h.endJob(newResult(proof.Certificate), nil)
		}
	}
	if report.notice.kind == deviceprotocol.AnswerArchived {
		h.endJob(nil, ErrArchived)
	} else if report.notice.kind == deviceprotocol.AnswerUnauthorized && isNewNotice && h.isAwaited && !h.ended {
		d.proxies[h.localID] = h.replaceHandle(d.describeUnauthorized())
	}
	return isNewNotice || report.uploadedBytes != previous.uploadedBytes || h.ack != previousAck || h.ended
}

// describeProxyRefusal is describeRefusal for a proxy.
func (h *Handle) describeProxyRefusal(cause error) *RefusedError {
	d := h.device
	refusal := &RefusedError{JobID: h.request.JobID, RetryAfter: defaultRetryAfter, Reason: "the process that sends the directory's jobs has had no answer", cause: cause}
	switch transmission, last := d.transmissions[h.localID], &h.applied.notice; {
	case transmission != nil:
		return transmission.describeRefusal(cause)
	case d.syncError != nil:
		refusal.Reason = "cannot sync the outbox: " + d.syncError.Error()
	case last.kind == deviceprotocol.AnswerRefused:
		refusal.RetryAfter, refusal.Reason = time.Duration(last.retryAfterMs)*time.Millisecond, last.reason
	}
	return refusal
}
