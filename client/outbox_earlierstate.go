package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// This file reads the state of earlier releases: version 1 up to 06d8b20, and version 2 of 392890d.

// earlierOutbox has the layout of its earlierVersion.
type earlierOutbox outbox

// Code lists the stored fields.
func (o *earlierOutbox) Code(c *codec.Codec) {
	o.head.code(c)
	if o.earlierVersion == 1 {
		codec.List(c, "outbox entries", &o.entries, maxMemoryJobs, (*outboxEntry).codeVersion1)
		return
	}
	codec.List(c, "outbox entries", &o.entries, maxMemoryJobs, func(entry *outboxEntry, c *codec.Codec) {
		entry.codeWithLogState(c)
		new(head).code(c) // The lost predecessor, which the search for an earlier run makes needless.
	})
	if c.Decoding() && c.HasInput() {
		for range o.entries {
			c.Uint64(new(uint64)) // A queue time by the wall clock, which may have stepped since.
		}
	}
}

// convertState requires that no process of that release uses the state. It derives isLogged, which version 1 lacks, from the
// progress files: that version's only record that a seat had a request.
func (o *outboxDirectory) convertState(stored *outbox) error {
	if slices.ContainsFunc(stored.entries, o.hasEarlierClaim) {
		return fmt.Errorf("a process of an earlier release has open jobs in %s; wait until it exits, or stop it", o.path)
	}
	for index, entry := range stored.entries {
		if _, err := os.Stat(formatJobPath(o.path, entry.localID, ".progress")); err == nil && stored.earlierVersion == 1 {
			stored.entries[index].isLogged = entry.request.JobID.Sequence < stored.head.sequence
		} else if err := ignoreError(err, fs.ErrNotExist); err != nil {
			return err
		}
	}
	return nil
}

// hasEarlierClaim also tests for the flock on the input, which was the claim of version 1.
func (o *outboxDirectory) hasEarlierClaim(entry outboxEntry) bool {
	file, err := os.Open(formatJobPath(o.path, entry.localID, inputExtension))
	if err != nil {
		return false
	}
	defer file.Close()
	return o.isClaimedByOther(entry.localID) || errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}
