package client

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file passes an upload from a job's stalled process to another process of its directory, the assistant, and back.

const (
	assistedExtension  = ".assisted"
	heartbeatExtension = ".heartbeat"
	heartbeatInterval  = 250 * time.Millisecond
	heartbeatTimeout   = time.Second
)

// startAssisting uploads the input of a foreign job. The caller holds the shard's mutex.
func (h *Handle) startAssisting() {
	if !h.assisted && (!h.hasHeartbeat || h.isInputUrgent()) {
		h.assisted = true
		h.device.shard.startGoroutine(h.holdAssistantLock)
	}
}

// isInputUrgent reports whether half of the time for the upload has passed. The caller holds the shard's mutex.
func (h *Handle) isInputUrgent() bool {
	return h.ack != nil && h.device.shard.now >= h.uploads.dueAt-maxInputDelay/2
}

// waitForAssistantLock reports whether this process should upload the input. It waits for another assistant only for
// maxFirstTransferTime, since that one may be stopped too.
func (h *Handle) waitForAssistantLock() bool {
	d := h.device
	for deadline := time.Now().Add(addJitter(maxFirstTransferTime)); ; {
		unlock := d.lockOutbox()
		isContended := d.directory.setAssistantLock(h.localID, unix.F_WRLCK)
		if unlock(); !isContended || time.Now().After(deadline) {
			return true
		}
		select {
		case <-time.After(maxForeignPollInterval):
		case <-h.Done():
			return false
		case <-d.shard.client.ctx.Done():
			return false
		}
	}
}

// writeHeartbeats shows that this process can send its inline input, which has no progress reports. It needs no lock.
func (h *Handle) writeHeartbeats() {
	s, path := h.device.shard, formatJobPath(h.device.directory.path, h.localID, heartbeatExtension)
	defer os.Remove(path)
	for precisetimer.SleepUnlessCanceled(s.client.ctx, heartbeatInterval) {
		unlock := h.device.lockOutbox() // A process that hangs in a change of the directory counts as stopped.
		s.mutex.Lock()
		isPending := !h.ended && h.load.getPendingBytes() > 0 && !h.isInputUrgent()
		isUploading := len(h.uploads.transfers) > 0
		s.mutex.Unlock()
		if unlock(); !isPending {
			return
		}
		if isUploading || s.isConnected() {
			_, _ = os.WriteFile(path, nil, 0o600), os.Chtimes(path, time.Time{}, time.Now()) // Without it, an assistant uploads too.
		}
	}
}

func (o *outboxDirectory) hasHeartbeat(localID uint64) bool {
	info, err := os.Stat(formatJobPath(o.path, localID, heartbeatExtension))
	return err == nil && time.Since(info.ModTime()).Abs() < heartbeatTimeout
}

// holdAssistantLock uploads the input, and returns when the job ends. It leaves a file that tells an exited assistant from a client of
// another directory.
func (h *Handle) holdAssistantLock() {
	d := h.device
	if !h.waitForAssistantLock() {
		return
	}
	unlock := d.lockOutbox()
	_ = os.WriteFile(formatJobPath(d.directory.path, h.localID, assistedExtension), nil, 0o600) // Without it, the job's process waits for maxFirstTransferTime.
	unlock()
	h.reloadInput()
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
