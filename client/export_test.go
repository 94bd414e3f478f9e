package client

import (
	"crypto/sha256"
	"os"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// The uptime follows the clock of testing/synctest.
func init() {
	readQueueTime = func() queueTime {
		return queueTime{uptimeMs: uint64(time.Now().UnixMilli()), unixMs: uint64(time.Now().UnixMilli())}
	}
}

// editState changes the state file outside a transaction, and writes it in earlierVersion unless that is 0.
func (d *Device) editState(earlierVersion byte, edit func(*outboxEntry)) error {
	stored, err := d.directory.loadState()
	if err != nil {
		return err
	}
	for index := range stored.entries {
		edit(&stored.entries[index])
	}
	content := codec.Append([]byte{stateVersion}, stored)
	if stored.earlierVersion = earlierVersion; earlierVersion != 0 {
		content = codec.Append([]byte{earlierVersion}, (*earlierOutbox)(stored))
	}
	checksum := d.directory.computeChecksum(content)
	return d.directory.files.WriteFile(d.directory.getStatePath(), append(content, checksum[:]...))
}

// WriteEarlierState rewrites the device's state file in version 1 or 2.
func (d *Device) WriteEarlierState(version byte) error {
	return d.editState(version, func(*outboxEntry) {})
}

// SimulateReboot gives the open jobs the boot ID of an earlier boot.
func (d *Device) SimulateReboot() error {
	return d.editState(0, func(entry *outboxEntry) { entry.queuedAt.bootDigest[0]++ })
}

// ShiftQueueTimes changes the open jobs as if the uptime and the wall clock had been ahead by these durations at their queueing.
func (d *Device) ShiftQueueTimes(uptime, wallClock time.Duration) error {
	return d.editState(0, func(entry *outboxEntry) {
		entry.queuedAt.uptimeMs += uint64(uptime.Milliseconds())
		entry.queuedAt.unixMs += uint64(wallClock.Milliseconds())
	})
}

// WriteAckReport stores ack as another process's report of the job.
func (h *Handle) WriteAckReport(ack *record.Ack) {
	report := jobReport{requestDigest: h.digest}
	report.addEvent(Event{Kind: EventAck, Ack: ack})
	h.device.directory.writeUnsyncedFile(formatJobPath(h.device.directory.path, h.localID, reportExtension), &report)
}

// FileSystem is the interface through which a device changes its directory.
type FileSystem = fileSystem

// WrapFileSystem replaces the device's FileSystem with the result of wrap.
func (d *Device) WrapFileSystem(wrap func(FileSystem) FileSystem) {
	defer d.lockOutbox()()
	d.directory.files = wrap(d.directory.files)
}

// RewriteFile replaces the content of a checksummed file of the device's directory with the result of edit.
func (d *Device) RewriteFile(path string, edit func(content []byte) []byte) error {
	content, err := d.directory.files.ReadFile(path)
	if err != nil {
		return err
	}
	content = edit(content[:len(content)-sha256.Size])
	checksum := d.directory.computeChecksum(content)
	return os.WriteFile(path, append(content, checksum[:]...), 0o600)
}
