package client

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// This file chooses the process that sends a directory's jobs. The sender file names a term, and the sender holds that
// term's lock in the claims file. So its exit frees the role at once. If the file stops changing, the others compete for the
// next term's lock. Safety does not depend on any of this: two senders send the same requests.

const (
	senderFileName    = "sender"
	heartbeatInterval = 250 * time.Millisecond
	senderTimeout     = 1500 * time.Millisecond
	// stalledSenderTimeout replaces senderTimeout in a process that has itself made no progress as the sender, as in an outage.
	stalledSenderTimeout = 10 * senderTimeout
)

// senderRecord is the content of the sender file, which is not synced.
type senderRecord struct {
	term uint32
	// heartbeat is random.
	heartbeat uint64
}

// Code lists the stored fields.
func (r *senderRecord) Code(c *codec.Codec) {
	c.Uint32(&r.term)
	c.Uint64(&r.heartbeat)
}

// senderRole is one process's view of the role.
type senderRole struct {
	isHeld, isStalled bool
	// hasUnwrittenReport is true if this term's last restoreReports has failed.
	hasUnwrittenReport bool
	// record is the newest that this process has read or written, and changedAt is when. If isHeld, it has the locked term.
	record    senderRecord
	changedAt time.Time
	// lastRead is the content of the file at the last read.
	lastRead senderRecord
}

func getTermOffset(term uint32) int64 { return math.MaxInt64 - 1 - int64(term) }

// readSenderRecord notes a heartbeat, and gives up a role that another process has taken.
func (o *outboxDirectory) readSenderRecord() {
	role := &o.role
	var current senderRecord
	if found, _ := o.loadFile(o.senderPath, &current); found && current != role.lastRead || role.changedAt.IsZero() {
		if role.isHeld && current.term != role.record.term {
			o.releaseSenderRole()
		}
		if role.lastRead = current; current != role.record || role.changedAt.IsZero() {
			role.record, role.changedAt = current, time.Now()
		}
	}
}

// updateSenderRole takes, renews or loses the role, and reports whether this process has it.
func (o *outboxDirectory) updateSenderRole() bool {
	o.readSenderRecord()
	role := &o.role
	switch silence := time.Since(role.changedAt); {
	case !role.isHeld:
		timeout := senderTimeout
		if role.isStalled {
			timeout = stalledSenderTimeout
		}
		term := role.record.term + uint32(silence/timeout)
		if isLocked, err := o.lockByte(getTermOffset(term)); isLocked || err != nil { // Without locks, each process sends.
			role.isHeld, role.hasUnwrittenReport = true, false
			o.writeHeartbeat(term)
		}
	case silence >= heartbeatInterval && !role.isStalled:
		o.writeHeartbeat(role.record.term)
	}
	return role.isHeld
}

func (o *outboxDirectory) writeHeartbeat(term uint32) {
	o.role.record, o.role.changedAt = senderRecord{term, rand.Uint64()}, time.Now()
	o.writeUnsyncedFile(o.senderPath, &o.role.record)
}

// releaseSenderRole also restarts the wait for another sender.
func (o *outboxDirectory) releaseSenderRole() {
	if o.role.isHeld {
		o.unlockByte(getTermOffset(o.role.record.term))
	}
	o.role.isHeld, o.role.changedAt = false, time.Time{}
}
