package ledger

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockFileName = "LOCK"
	// writebackBytes starts writeback early, so that one sync never has much to write and never
	// delays the WAL on the same disk.
	writebackBytes = 1 << 20
)

func (d directory) syncNames() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ensureExists creates the directory and its missing parents, durably.
func (d directory) ensureExists() error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := directory{fs: d.fs, path: d.fs.PathDir(d.path)}
	if parent.path == d.path {
		return nil
	}
	if err := parent.ensureExists(); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.path, 0o750); err != nil {
		return err
	}
	return parent.syncNames()
}

func (d directory) createFile(name string) (vfs.File, error) {
	file, err := d.fs.Create(d.joinPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true}), nil
}

// replaceFile sets the content of the file name, atomically and durably.
func (d directory) replaceFile(name string, content io.Reader) error {
	temporaryName := name + ".tmp"
	file, err := d.createFile(temporaryName)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(d.joinPath(temporaryName)))
	}
	if err := d.fs.Rename(d.joinPath(temporaryName), d.joinPath(name)); err != nil {
		return err
	}
	return d.syncNames()
}
