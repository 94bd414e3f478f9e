package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	lockFileName = "LOCK"
	// maxChecksummedFileBytes exceeds maxStoredRanges elements of each list that such a file holds.
	maxChecksummedFileBytes = 64 * maxStoredRanges
)

// directory is a ledger directory or an archive.
type directory struct {
	fs         vfs.FS
	path       string
	consortium record.ConsortiumID
}

func (d directory) joinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) syncNames() error { return durable.SyncDirectory(d.fs, d.path) }

// isLedger tells a ledger directory from an archive.
func (d directory) isLedger() (bool, error) {
	_, err := d.fs.Stat(d.joinPath(lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ensureExists lets the group read, so that another user can audit or copy an archive.
func (d directory) ensureExists() error { return durable.CreateDirectory(d.fs, d.path, 0o750) }

func (d directory) createFile(name string) (vfs.File, error) {
	return durable.CreateFile(d.fs, d.joinPath(name))
}

func (d directory) replaceFile(name string, content io.Reader) error {
	return durable.ReplaceFile(d.fs, d.joinPath(name), content)
}

func (d directory) readChecksummedFile(name string, value codec.Value) error {
	file, err := d.openSegment(name)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := file.readBytes(0, min(file.size, maxChecksummedFileBytes))
	if err == nil {
		err = decodeChecksummed(data, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", d.joinPath(name), err)
	}
	return nil
}

func (d directory) copyFile(sourceName, targetName string) error {
	source, err := d.openSegment(sourceName)
	if err != nil {
		return err
	}
	defer source.Close()
	return d.replaceFile(targetName, io.NewSectionReader(source, 0, source.size))
}
