package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/record"
)

// This file converts the outbox of releases up to 06d8b20.

// convertVersion1 derives the markers and isLogged, which a state of version 1 lacks, from the progress files.
// Those are that version's only record that a seat had a request. The capture time replaces the time at which a job was queued.
func (o *outboxDirectory) convertVersion1(id record.ConsortiumID, stored *outbox) error {
	if slices.ContainsFunc(stored.entries, o.hasVersion1Claim) {
		return fmt.Errorf("a process of an earlier release has open jobs in %s; wait until it exits, or stop it", o.path)
	}
	for index, entry := range stored.entries {
		switch _, err := os.Stat(formatJobPath(o.path, entry.localID, progressExtension)); {
		case errors.Is(err, fs.ErrNotExist):
			o.markUnsent(entry.localID, id.Hash(entry.request), min(getUnixMs(), max(entry.request.CaptureTimeMs, 1)))
		case err != nil:
			return err
		default:
			stored.entries[index].isLogged = entry.request.JobID.Sequence < stored.head.sequence
		}
	}
	return nil
}

// hasVersion1Claim reports whether a process holds the flock on the input of entry.
func (o *outboxDirectory) hasVersion1Claim(entry outboxEntry) bool {
	file, err := os.Open(formatJobPath(o.path, entry.localID, inputExtension))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}
