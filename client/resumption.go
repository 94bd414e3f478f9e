package client

import (
	"errors"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
)

// This file returns to a relay that holds a prefix of the input. Its methods are called with the shard's mutex held.

const (
	// maxResumptions is how often a relay keeps the prefix. It bounds the bytes that a faulty one can drain.
	maxResumptions = 12
	// redialInterval separates the tries to reach such a relay.
	redialInterval = 250 * time.Millisecond
)

// relayPrefix is what the interrupted transfers have left at the relay.
type relayPrefix struct {
	// byteCount is 0 if no transfer can resume.
	byteCount         int
	interruptionCount int
	// timedSince is that of the last transfer. The relay itself may be slow, so a new connection must not postpone
	// the offers to the replicas.
	timedSince time.Duration
}

// recordFailure takes a transfer to the relay that has ended with err.
func (p *relayPrefix) recordFailure(failed *transfer, err error) {
	if p.timedSince = failed.timedSince; failed.receivedBytes > 0 || failed.streaming {
		p.byteCount = failed.receivedBytes
		p.interruptionCount++
	}
	isInterrupted := errors.Is(err, upload.ErrUnreachable) || errors.Is(err, upload.ErrStalled) || errors.Is(err, upload.ErrReplaced)
	if !isInterrupted || p.interruptionCount > maxResumptions {
		p.byteCount = 0
	}
}

// resumeAtRelay starts a transfer from the relay's offset.
func (h *Handle) resumeAtRelay() {
	h.startTransfer(*h.ack.Record.Relay, true, upload.StartAtOffset)
	h.uploads.transfers[len(h.uploads.transfers)-1].timedSince = h.uploads.prefix.timedSince
}

// hasLongestPrefixAtRelay reports whether no transfer to the relay runs, although that has more of the input than any replica.
func (h *Handle) hasLongestPrefixAtRelay() bool {
	for _, active := range h.uploads.transfers {
		if active.toRelay || active.receivedBytes >= h.uploads.prefix.byteCount {
			return false
		}
	}
	return h.uploads.prefix.byteCount > 0 && h.needsRelay()
}

func (h *Handle) setSuperseded(superseded *upload.Transfer) {
	if h.uploads.superseded != nil {
		h.uploads.superseded.Cancel()
	}
	h.uploads.superseded = superseded
}

// resumeAbandonedUpload follows the relay's notice that the client which took over the upload has stopped. It takes the mutex.
func (h *Handle) resumeAbandonedUpload() {
	s := h.device.shard
	s.lock()
	defer s.unlock()
	if !s.closed && h.uploads.superseded != nil && h.needsRelay() && !h.isTransferring(*h.ack.Record.Relay) {
		h.startTransfer(*h.ack.Record.Relay, true, upload.StartAtOffset)
		h.scheduleOutcomeTimeout()
	}
}
