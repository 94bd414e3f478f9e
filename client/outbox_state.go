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
	// uncertainty, unless it is nil, qualifies isLogged: the job may or may not have run, and ends with this error.
	uncertainty error
	// firstSequence is the lowest sequence that may hold an earlier run of the job, or 0.
	firstSequence uint64
	queuedAt      queueTime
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

// uncertainties holds the values of outboxEntry.uncertainty. The stored log state is the index plus 1, or 0 unless isLogged.
var uncertainties = []error{nil, errMayHaveRun, errSearchLimit}

func (e *outboxEntry) codeWithLogState(c *codec.Codec) {
	e.codeVersion1(c)
	var state uint8
	if e.isLogged {
		state = uint8(slices.Index(uncertainties, e.uncertainty) + 1)
	}
	if codec.Enum(c, "log state", &state, 0, uint8(len(uncertainties))); c.Decoding() && c.Err() == nil && state > 0 {
		e.isLogged, e.uncertainty = true, uncertainties[state-1]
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
	// earlierVersion is 0 unless the state was decoded from one. isSynced is true if this process has just committed it.
	earlierVersion byte
	isSynced       bool
}

// Code lists the stored fields.
func (o *outbox) Code(c *codec.Codec) {
	o.head.code(c)
	codec.List(c, "outbox entries", &o.entries, maxMemoryJobs, func(entry *outboxEntry, c *codec.Codec) {
		entry.codeWithLogState(c)
		c.SafeInteger("first sequence", &entry.firstSequence)
		entry.queuedAt.Code(c)
	})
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
		if entry := &o.entries[index]; entry.uncertainty == nil && (entry.isLogged || logged[id.Hash(entry.request)]) {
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

// rebaseRequests renumbers the entry at index, and all that continue it, so that they follow the head and the
// entries that continue the head. Those that have or may have an earlier run count as logged instead. Of the others, it drops
// those for which isDropped is true.
func (o *outbox) rebaseRequests(id record.ConsortiumID, index int, runs map[uint64]*earlierRun, isDropped func(outboxEntry) bool) {
	moved := o.removeChain(id, index)
	tip := o.head
	for otherIndex, entry := range o.entries {
		if entry.getPrevious() == tip {
			tip, index = entry.computeHead(id), max(index, otherIndex+1)
		}
	}
	var logged []outboxEntry
	moved = slices.DeleteFunc(moved, func(entry outboxEntry) bool {
		run := runs[entry.localID]
		if run == nil || run.request == nil && run.uncertainty == nil {
			return isDropped(entry)
		}
		entry.request, entry.isLogged, entry.uncertainty = cmp.Or(run.request, entry.request), true, run.uncertainty
		logged = append(logged, entry)
		return true
	})
	for movedIndex := range moved {
		moved[movedIndex].request, moved[movedIndex].isLogged = tip.continueChain(id, *moved[movedIndex].request), false
	}
	o.entries = slices.Insert(o.entries, min(index, len(o.entries)), append(logged, moved...)...)
}
