package client

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file passes an upload from a job's stalled process to another process of its directory, the assistant, and back.

const assistedExtension = ".assisted"

// startAssisting uploads the input of a foreign job. The caller holds the shard's mutex.
func (h *Handle) startAssisting() {
	if !h.assisted {
		h.assisted = true
		h.device.shard.startGoroutine(h.holdAssistantLock)
		h.device.shard.startGoroutine(h.reloadInput)
	}
}

// holdAssistantLock returns when the job ends. It leaves a file that tells an exited assistant from a client of
// another directory.
func (h *Handle) holdAssistantLock() {
	d := h.device
	unlock := d.lockOutbox()
	d.directory.setAssistantLock(h.localID, unix.F_RDLCK)
	_ = os.WriteFile(formatJobPath(d.directory.path, h.localID, assistedExtension), nil, 0o600) // Without it, the job's process waits for maxFirstTransferTime.
	unlock()
	select {
	case <-h.Done():
	case <-d.shard.client.ctx.Done():
	}
	defer d.lockOutbox()()
	d.directory.setAssistantLock(h.localID, unix.F_UNLCK)
}

// resumeAfterAssistants continues the superseded transfer to relay once all assistants have exited. It does not displace a
// live one, whose buffered bytes would still use the uplink. It needs no lock.
func (h *Handle) resumeAfterAssistants(relay record.Endpoint) {
	s, o := h.device.shard, h.device.directory
	for isWaiting := true; isWaiting && precisetimer.SleepUnlessCanceled(s.client.ctx, maxForeignPollInterval); {
		hasAssistant, err := o.isLocked(h.localID, assistantByte)
		hasExited := err == nil && !hasAssistant && os.Remove(formatJobPath(o.path, h.localID, assistedExtension)) == nil
		s.lock()
		isWaiting = !s.closed && !h.ended && h.uploads.firstDuration == 0 && len(h.uploads.transfers) == 0
		if isWaiting && hasExited {
			h.startTransfer(relay, true, upload.StartAtOffset)
			h.scheduleOutcomeTimeout()
		}
		s.unlock()
	}
}
