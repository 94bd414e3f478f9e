package wal

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckIdentity fails if the WAL in path is unreadable, or has another identity or format. A missing or
// corrupt WAL passes. It takes no lock and changes nothing.
func CheckIdentity(fileSystem vfs.FS, path string, identity Identity) error {
	d := &directory{fileSystem, path, identity}
	numbers, err := d.listNumbers(segmentSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, number := range numbers {
		content, err := d.readSection(number, 0, segmentHeaderBytes)
		if err == nil {
			err = d.decodeSegmentHeader(number, content, new(segmentHeader))
		}
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}
