package client

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// This file tells the requests that no seat has had from those that may have run, which the seats cannot once they
// have archived the ID. Only LOCALID.unsent shows the former, and its removal is synced before the request is sent.
// So the loss of a marker never makes a job run twice.

const unsentExtension = ".unsent"

// unsentMarker is the content of LOCALID.unsent. It identifies the input file, so that it is invalid in a copy
// of the directory, whose original may have sent the request since.
type unsentMarker struct{ inode, changeTimeNs uint64 }

// Code lists the stored fields.
func (m *unsentMarker) Code(c *codec.Codec) {
	c.Uint64(&m.inode)
	c.Uint64(&m.changeTimeNs)
}

func (o *outboxDirectory) buildUnsentMarker(localID uint64) (unsentMarker, error) {
	var status unix.Stat_t
	err := unix.Stat(formatJobPath(o.path, localID, inputExtension), &status)
	return unsentMarker{status.Ino, uint64(status.Ctim.Nano())}, err
}

func (o *outboxDirectory) markUnsent(localID uint64) {
	if marker, err := o.buildUnsentMarker(localID); err == nil {
		o.writeUnsyncedFile(formatJobPath(o.path, localID, unsentExtension), &marker)
	}
}

func (o *outboxDirectory) isUnsent(localID uint64) (bool, error) {
	var stored unsentMarker
	if found, err := o.loadFile(formatJobPath(o.path, localID, unsentExtension), &stored); !found {
		return false, err
	}
	expected, err := o.buildUnsentMarker(localID)
	return err == nil && stored == expected, ignoreError(err, fs.ErrNotExist)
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

// syncUnacked makes it durable that the unacked requests exist, and that a seat may have them.
func (d *Device) syncUnacked() (err error) {
	defer d.lockOutbox()()
	d.shard.mutex.Lock()
	unsynced := listUnsynced(d.unacked)
	d.shard.mutex.Unlock()
	if len(unsynced) == 0 {
		return nil
	}
	o := d.directory
	for _, h := range unsynced {
		if err == nil {
			err = ignoreError(o.files.Remove(formatJobPath(o.path, h.localID, unsentExtension)), fs.ErrNotExist)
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

func listUnsynced(handles []*Handle) []*Handle {
	return slices.DeleteFunc(slices.Clone(handles), func(h *Handle) bool { return !h.needsSync })
}

// restoreUnsentMarkers follows the denial of every submission of the oldest unacked request, so that none of them
// is in the log. The caller holds the shard's mutex.
func (d *Device) restoreUnsentMarkers() {
	denied := slices.DeleteFunc(slices.Clone(d.unacked), func(h *Handle) bool { return h.mayHaveRun || h.ack != nil })
	for _, h := range denied {
		h.needsSync = true
	}
	d.shard.startGoroutine(func() {
		defer d.lockOutbox()()
		d.shard.mutex.Lock()
		denied = slices.DeleteFunc(listUnsynced(denied), func(h *Handle) bool { return h.isReplaced })
		d.shard.mutex.Unlock()
		for _, h := range denied {
			d.directory.markUnsent(h.localID)
		}
	})
}
