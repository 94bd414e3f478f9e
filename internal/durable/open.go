package durable

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadOnlyFile is the part of a vfs.File that readers use.
type ReadOnlyFile interface {
	io.ReadCloser
	io.ReaderAt
	Sync() error
}

// OpenFile opens path in a directory that others may write to. For a FIFO, socket or device it returns
// an os.ErrNotExist, because such a file holds no stored data, and opening or reading it may never end.
func OpenFile(fs vfs.FS, path string) (ReadOnlyFile, os.FileInfo, error) {
	if fs != vfs.Default {
		file, err := fs.Open(path)
		if err != nil {
			return nil, nil, err
		}
		info, err := file.Stat()
		if err != nil {
			return nil, nil, errors.Join(err, file.Close())
		}
		return file, info, nil
	}
	// Opening a socket fails, and opening a device may have effects.
	if info, err := os.Stat(path); err == nil && isSpecialFile(info) {
		return nil, nil, newSpecialFileError(path)
	}
	// The file may be replaced after that check, and vfs.FS has no flag for a non-blocking open.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil || isSpecialFile(info) {
		return nil, nil, errors.Join(cmp.Or(err, newSpecialFileError(path)), file.Close())
	}
	return file, info, nil
}

func isSpecialFile(info os.FileInfo) bool { return !info.Mode().IsRegular() && !info.IsDir() }

func newSpecialFileError(path string) error {
	return fmt.Errorf("%s is a FIFO, socket or device: regular %w", path, os.ErrNotExist)
}
