package client

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Limits of a device's open jobs. Beyond them, Start refuses.
const (
	maxMemoryJobs    = 1 << 17
	maxDirectoryJobs = 1024
	// maxDirectoryInputBytes bounds the inputs in a directory, which a process may load all at once.
	maxDirectoryInputBytes = 1 << 30
)

// maxCaptureAgeMs is the precision of outboxEntry.getQueuedAtMs.
const maxCaptureAgeMs = 100

// head is one request of a device's chain. The zero value precedes the first request.
type head struct {
	sequence uint64
	digest   record.Digest
}

func (h *head) raiseTo(other head) {
	if other.sequence > h.sequence {
		*h = other
	}
}

// continueChain returns a copy of request that follows h, and moves h to that copy.
func (h *head) continueChain(id record.ConsortiumID, request record.Request) *record.Request {
	request.JobID.Sequence, request.PreviousDigest = h.sequence+1, h.digest
	*h = head{request.JobID.Sequence, id.Hash(&request)}
	return &request
}

// outboxEntry is the request of one open job.
type outboxEntry struct {
	localID uint64
	pinned  bool
	request *record.Request
	// isLogged is true once the request is known to be in the log, or may be in an archive. A sequence at or
	// below the head does not show that: the request may be void.
	isLogged bool
	// isUncertain qualifies isLogged: the archived ID may hold another request.
	isUncertain bool
	// lostPrevious, unless it is zero, is the lost request that this one continued until a gap renumbered it. A
	// seat may still log both.
	lostPrevious head
	// queuedAtMs is the Unix time at which the job entered the directory, or 0 if its capture time stands for that.
	queuedAtMs uint64
}

func (e *outboxEntry) getQueuedAtMs() uint64 {
	return cmp.Or(e.queuedAtMs, e.request.CaptureTimeMs, 1)
}

// setQueuedAtMs omits a time that is at most maxCaptureAgeMs after the capture time, as it is by default.
func (e *outboxEntry) setQueuedAtMs(unixMs uint64) {
	if unixMs < e.request.CaptureTimeMs || unixMs > e.request.CaptureTimeMs+maxCaptureAgeMs {
		e.queuedAtMs = unixMs
	}
}

func (h *head) code(c *codec.Codec) {
	c.SafeInteger("head sequence", &h.sequence)
	h.digest.Code(c)
}

func (e *outboxEntry) codeVersion1(c *codec.Codec) {
	c.Uint64(&e.localID)
	c.Bool(&e.pinned)
	codec.Pointer(c, "request", &e.request, (*record.Request).Code)
}

// The stored values of isLogged and isUncertain.
const (
	logStateUnlogged uint8 = iota
	logStateLogged
	logStateUncertain
)

func (e *outboxEntry) codeLogState(c *codec.Codec) {
	state := logStateUnlogged
	if e.isLogged && e.isUncertain {
		state = logStateUncertain
	} else if e.isLogged {
		state = logStateLogged
	}
	if codec.Enum(c, "log state", &state, logStateUnlogged, logStateUncertain); c.Decoding() {
		e.isLogged, e.isUncertain = state != logStateUnlogged, state == logStateUncertain
	}
}

func (e *outboxEntry) getPrevious() head {
	return head{e.request.JobID.Sequence - 1, e.request.PreviousDigest}
}

func (e *outboxEntry) computeHead(id record.ConsortiumID) head {
	return head{e.request.JobID.Sequence, id.Hash(e.request)}
}

// outbox is a device's newest proven request and its open jobs, in submission order.
type outbox struct {
	head    head
	entries []outboxEntry
	// isVersion1 is true if the state was decoded from that version.
	isVersion1 bool
}

// Code lists the stored fields.
func (o *outbox) Code(c *codec.Codec) {
	o.head.code(c)
	codec.List(c, "outbox entries", &o.entries, maxMemoryJobs, func(entry *outboxEntry, c *codec.Codec) {
		entry.codeVersion1(c)
		entry.codeLogState(c)
		entry.lostPrevious.code(c)
	})
	// The queue times follow unless all are 0.
	if c.Decoding() && c.HasInput() || slices.ContainsFunc(o.entries, func(entry outboxEntry) bool { return entry.queuedAtMs != 0 }) {
		for index := range o.entries {
			c.Uint64(&o.entries[index].queuedAtMs)
		}
	}
}

// outboxVersion1 decodes the state of releases up to 06d8b20.
type outboxVersion1 outbox

// Code lists the stored fields.
func (o *outboxVersion1) Code(c *codec.Codec) {
	o.head.code(c)
	codec.List(c, "outbox entries", &o.entries, maxMemoryJobs, (*outboxEntry).codeVersion1)
}

// getTip returns the request that the next one must continue. That is the last one that may still be renumbered,
// whatever the head is, so that no job enters the log before an earlier one.
func (o *outbox) getTip(id record.ConsortiumID) head {
	for _, entry := range slices.Backward(o.entries) {
		if !entry.isLogged {
			return entry.computeHead(id)
		}
	}
	return o.head
}

func (o *outbox) listLocalIDs() map[uint64]bool {
	localIDs := make(map[uint64]bool, len(o.entries))
	for _, entry := range o.entries {
		localIDs[entry.localID] = true
	}
	return localIDs
}

// markLogged marks the entries whose requests are the head, are among acked, or precede a marked one.
func (o *outbox) markLogged(id record.ConsortiumID, acked []record.Digest) {
	logged := map[record.Digest]bool{o.head.digest: true}
	for _, digest := range acked {
		logged[digest] = true
	}
	for index := range slices.Backward(o.entries) {
		if entry := &o.entries[index]; entry.isLogged || logged[id.Hash(entry.request)] {
			entry.isLogged, logged[entry.request.PreviousDigest] = true, true
		}
	}
}

// skipFailedRun moves the head to the logged request failed if the next request would take its ID on an old state.
// A retry would otherwise be that request again, and get its outcome.
func (o *outbox) skipFailedRun(id record.ConsortiumID, failed *record.Request) {
	if run := (outboxEntry{request: failed}); o.getTip(id) == run.getPrevious() {
		o.head.raiseTo(run.computeHead(id))
		o.markLogged(id, []record.Digest{failed.PreviousDigest})
	}
}

// findRequest returns the index of the entry with request, or -1.
func (o *outbox) findRequest(request *record.Request) int {
	return slices.IndexFunc(o.entries, func(entry outboxEntry) bool { return *entry.request == *request })
}

func (o *outbox) removeEntry(localID uint64) {
	o.entries = slices.DeleteFunc(o.entries, func(entry outboxEntry) bool { return entry.localID == localID })
}

// removeChain removes and returns the entry at index, and all that continue it.
func (o *outbox) removeChain(id record.ConsortiumID, index int) []outboxEntry {
	removed := []outboxEntry{o.entries[index]}
	removedHeads := map[head]bool{removed[0].computeHead(id): true}
	o.entries = slices.DeleteFunc(slices.Delete(o.entries, index, index+1), func(entry outboxEntry) bool {
		if !removedHeads[entry.getPrevious()] {
			return false
		}
		removed, removedHeads[entry.computeHead(id)] = append(removed, entry), true
		return true
	})
	return removed
}

// adoptRequest gives the request logged to the first entry with its content in the chain at index, and renumbers the others so that they
// follow it. It drops those for which isDropped is true, and reports false without a change if no remaining entry has that content.
func (o *outbox) adoptRequest(id record.ConsortiumID, index int, logged *record.Request, isDropped func(outboxEntry) bool) bool {
	others := outbox{entries: slices.Clone(o.entries)}
	moved := slices.DeleteFunc(others.removeChain(id, index), isDropped)
	matchIndex := slices.IndexFunc(moved, func(entry outboxEntry) bool { return hasSameContent(*entry.request, *logged) })
	if matchIndex < 0 {
		return false
	}
	moved = slices.Concat(moved[matchIndex:matchIndex+1], moved[:matchIndex], moved[matchIndex+1:])
	tip := head{logged.JobID.Sequence - 1, logged.PreviousDigest}
	for movedIndex := range moved {
		moved[movedIndex].request, moved[movedIndex].isLogged = tip.continueChain(id, *moved[movedIndex].request), movedIndex == 0
	}
	o.entries = slices.Insert(others.entries, min(index, len(others.entries)), moved...)
	return true
}

// rebaseRequests renumbers the entry at index, and all that continue it, so that they follow the head and the
// entries that continue the head. It drops those for which isDropped is true.
func (o *outbox) rebaseRequests(id record.ConsortiumID, index int, isDropped func(outboxEntry) bool) {
	moved := o.removeChain(id, index)
	tip, hasGap := o.head, moved[0].getPrevious().sequence > o.head.sequence
	for otherIndex, entry := range o.entries {
		if entry.getPrevious() == tip {
			tip, index = entry.computeHead(id), max(index, otherIndex+1)
		}
	}
	moved = slices.DeleteFunc(moved, isDropped)
	for movedIndex := range moved {
		switch entry := &moved[movedIndex]; {
		case hasGap && entry.lostPrevious.sequence == 0:
			entry.lostPrevious = entry.getPrevious()
		case !hasGap && entry.lostPrevious.sequence != 0 && entry.lostPrevious.sequence <= tip.sequence:
			// The former request may be in the log by now, so only a proof against it permits another ID.
			tip, entry.lostPrevious = entry.lostPrevious, head{}
		}
		moved[movedIndex].request, moved[movedIndex].isLogged = tip.continueChain(id, *moved[movedIndex].request), false
	}
	o.entries = slices.Insert(o.entries, min(index, len(o.entries)), moved...)
}
