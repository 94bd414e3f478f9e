package client

import (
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
}

// outbox is a device's newest proven request and its open jobs, in submission order.
type outbox struct {
	head    head
	entries []outboxEntry
}

// Code lists the stored fields.
func (o *outbox) Code(c *codec.Codec) {
	c.SafeInteger("head sequence", &o.head.sequence)
	o.head.digest.Code(c)
	codec.List(c, "outbox entries", &o.entries, maxMemoryJobs, func(entry *outboxEntry, c *codec.Codec) {
		c.Uint64(&entry.localID)
		c.Bool(&entry.pinned)
		codec.Pointer(c, "request", &entry.request, (*record.Request).Code)
	})
}

// getTip returns the request that the next one must continue.
func (o *outbox) getTip(id record.ConsortiumID) head {
	var newest *record.Request
	for _, entry := range o.entries {
		if newest == nil || entry.request.JobID.Sequence >= newest.JobID.Sequence {
			newest = entry.request
		}
	}
	if newest == nil || newest.JobID.Sequence <= o.head.sequence {
		return o.head
	}
	return head{newest.JobID.Sequence, id.Hash(newest)}
}

func (o *outbox) listLocalIDs() map[uint64]bool {
	localIDs := make(map[uint64]bool, len(o.entries))
	for _, entry := range o.entries {
		localIDs[entry.localID] = true
	}
	return localIDs
}

// leadsTo reports whether the request with digest is newest, or precedes it through the entries.
func (o *outbox) leadsTo(id record.ConsortiumID, digest record.Digest, newest head) bool {
	for _, entry := range o.entries {
		if digest != newest.digest && entry.request.PreviousDigest == digest {
			digest = id.Hash(entry.request)
		}
	}
	return digest == newest.digest
}

func (o *outbox) removeEntry(localID uint64) {
	o.entries = slices.DeleteFunc(o.entries, func(entry outboxEntry) bool { return entry.localID == localID })
}

// rebaseRequests moves the request with voidDigest, and all that continue it, to the end of the chain, after
// raising the head to proven. Pinned ones are dropped. If another process has already moved that
// request, only the head changes.
func (o *outbox) rebaseRequests(id record.ConsortiumID, voidDigest record.Digest, proven head) {
	o.head.raiseTo(proven)
	voidDigests := map[record.Digest]bool{voidDigest: true}
	var moved []outboxEntry
	o.entries = slices.DeleteFunc(o.entries, func(entry outboxEntry) bool {
		digest := id.Hash(entry.request)
		if digest != voidDigest && !voidDigests[entry.request.PreviousDigest] {
			return false
		}
		voidDigests[digest] = true
		if !entry.pinned {
			moved = append(moved, entry)
		}
		return true
	})
	tip := o.getTip(id)
	for _, entry := range moved {
		entry.request = tip.continueChain(id, *entry.request)
		o.entries = append(o.entries, entry)
	}
}
