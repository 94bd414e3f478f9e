package client

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// This file tells the requests that no seat can have logged from those that may have run, which the seats cannot once they
// have archived the ID. Only LOCALID.unsent shows the former, and its removal is synced before the request is sent.
// So the loss of a marker never makes a job run twice. A rollback of the file system can restore one, so it counts
// only while the seats still have all requests that were logged since the job was queued.

const (
	unsentExtension = ".unsent"
	// maxConnectDelay, plus coldRoundTrips and one for the answer, separates a job that started a connection from one that waited offline.
	maxConnectDelay = 2 * time.Second
)

// unsentMarker is the content of LOCALID.unsent. It identifies its own file, so that it is invalid in a copy
// of the directory, whose original may have sent the request since.
type unsentMarker struct {
	// timeNs is the file's birth time or, on a file system without one, the input's change time.
	inode, timeNs uint64
	// requestDigest, unless it is zero, makes the marker invalid once the job is renumbered.
	requestDigest record.Digest
	// unsentSinceMs is the Unix time at which the job was queued.
	unsentSinceMs uint64
	// isUntimed is true if the file ends before unsentSinceMs. timeNs then replaces that.
	isUntimed bool
}

func getUnixMs() uint64 { return uint64(max(time.Now().UnixMilli(), 1)) }

// Code lists the stored fields.
func (m *unsentMarker) Code(c *codec.Codec) {
	c.Uint64(&m.inode)
	c.Uint64(&m.timeNs)
	m.requestDigest.Code(c)
	if c.Decoding() {
		m.isUntimed = !c.HasInput()
	}
	if !m.isUntimed {
		c.Uint64(&m.unsentSinceMs)
	}
}

func (o *outboxDirectory) buildUnsentMarker(localID uint64, requestDigest record.Digest, unsentSinceMs uint64) (unsentMarker, error) {
	var status unix.Stat_t
	path := formatJobPath(o.path, localID, unsentExtension)
	err := unix.Stat(path, &status)
	marker := unsentMarker{inode: status.Ino, timeNs: readBirthTimeNs(path), requestDigest: requestDigest, unsentSinceMs: unsentSinceMs}
	if err == nil && marker.timeNs == 0 {
		err = unix.Stat(formatJobPath(o.path, localID, inputExtension), &status)
		marker.timeNs = uint64(status.Ctim.Nano())
	}
	return marker, err
}

func (o *outboxDirectory) markUnsent(localID uint64, requestDigest record.Digest, unsentSinceMs uint64) {
	path := formatJobPath(o.path, localID, unsentExtension)
	o.writeUnsyncedFile(path, new(unsentMarker)) // The content depends on the file's inode.
	if marker, err := o.buildUnsentMarker(localID, requestDigest, unsentSinceMs); err == nil {
		o.writeUnsyncedFile(path, &marker)
	}
}

// removeUnsentMarker also invalidates the marker in a copy that consists of hard links. The caller syncs the directory.
func (o *outboxDirectory) removeUnsentMarker(localID uint64) error {
	path := formatJobPath(o.path, localID, unsentExtension)
	_ = os.Truncate(path, 0) // Remove reports the error that matters.
	return ignoreError(o.files.Remove(path), fs.ErrNotExist)
}

// readUnsentSinceMs returns 0 unless the job has a valid marker.
func (o *outboxDirectory) readUnsentSinceMs(localID uint64, requestDigest record.Digest) (uint64, error) {
	var stored unsentMarker
	found, err := o.loadFile(formatJobPath(o.path, localID, unsentExtension), &stored)
	if !found || stored.requestDigest != requestDigest && stored.requestDigest != (record.Digest{}) {
		return 0, err
	}
	expected, err := o.buildUnsentMarker(localID, stored.requestDigest, stored.unsentSinceMs)
	if expected.isUntimed = stored.isUntimed; err != nil || stored != expected {
		return 0, ignoreError(err, fs.ErrNotExist)
	} else if stored.isUntimed {
		return min(stored.timeNs/uint64(time.Millisecond), getUnixMs()), nil // The file system may have another clock.
	}
	return stored.unsentSinceMs, nil
}

// isConnected reports whether a new request may leave at once. It takes the mutex.
func (s *shard) isConnected() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.links[:], func(current *link) bool { return current.connectedAt != 0 })
}

// syncQueries calls syncUnacked for the devices that need it, and drops the queries for which that fails.
func syncQueries(queries []outgoingQuery) []outgoingQuery {
	results := map[*Device]error{}
	return slices.DeleteFunc(queries, func(query outgoingQuery) bool {
		if _, isTried := results[query.device]; query.needsSync && !isTried {
			results[query.device] = query.device.syncUnacked()
		}
		return query.needsSync && results[query.device] != nil
	})
}

// syncUnacked makes it durable that the unacked requests exist, and that a seat may have the submitted ones.
func (d *Device) syncUnacked() (err error) {
	defer d.lockOutbox()()
	d.shard.mutex.Lock()
	unsynced := slices.DeleteFunc(slices.Clone(d.unacked), func(h *Handle) bool { return !h.isSubmitted || !h.isSyncDue() })
	d.shard.mutex.Unlock()
	if len(unsynced) == 0 {
		return nil
	}
	o := d.directory
	for _, h := range unsynced {
		if err == nil {
			err = o.removeUnsentMarker(h.localID)
		}
	}
	err = errors.Join(err, o.files.SyncDirectory(o.path))
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	d.syncError = err
	for _, h := range unsynced {
		h.needsSync = err != nil
	}
	return err
}

// recordOfflineWait follows a denial of h. A job that waited for one for longer than a connection takes may
// have run from a copy of the directory meanwhile, even if it was sent: a dead connection accepts writes. The caller
// holds the shard's mutex.
func (h *Handle) recordOfflineWait() {
	if h.exceedsConnectTime(cmp.Or(h.deniedAtMs, h.queuedAtMs)) {
		h.unsentSinceMs = cmp.Or(h.unsentSinceMs, h.queuedAtMs)
	}
	h.deniedAtMs = getUnixMs()
}

// exceedsConnectTime reports whether h is in a directory, and sinceMs is longer ago than a connection takes. The caller holds the shard's mutex.
func (h *Handle) exceedsConnectTime(sinceMs uint64) bool {
	connectTime := maxConnectDelay + (coldRoundTrips+1)*h.device.shard.client.roundTrip.get()
	return h.queuedAtMs != 0 && time.Since(time.UnixMilli(int64(sinceMs))).Abs() > connectTime
}

// isSyncDue reports whether syncUnacked must precede a submission of h. The caller holds the shard's mutex.
func (h *Handle) isSyncDue() bool { return h.needsSync && h.ack == nil && !h.hasUsedID }

// recordDenial takes an answer of "archived" or "unauthorized" to an unacked request. It restores the marker if every
// submission was denied, or for good if an honest seat has archived the ID. Only the oldest request needs a marker,
// since its successors are renumbered with it. The caller holds the shard's mutex.
func (h *Handle) recordDenial() {
	h.recordOfflineWait()
	d, digest := h.device, h.digest
	if h.undeniedCount--; d.directory == nil || h.ack != nil || h.mayHaveRun || h.hasUsedID || h != d.unacked[0] {
		return
	}
	if h.hasUsedID = h.archivedBy.countSeats() >= record.VoteQuorum; !h.hasUsedID && (h.foreign || h.undeniedCount > 0) {
		return
	}
	h.needsSync = true
	unsentSinceMs := cmp.Or(h.unsentSinceMs, getUnixMs())
	d.shard.startGoroutine(func() {
		defer d.lockOutbox()()
		d.shard.mutex.Lock()
		current := h
		for current.replacement != nil {
			current = current.replacement
		}
		isDenied := (current.needsSync || current.hasUsedID) && current.ack == nil && current.digest == digest
		d.shard.mutex.Unlock()
		if isDenied {
			d.directory.markUnsent(h.localID, digest, unsentSinceMs)
		}
	})
}
