// Package durable makes changes to directories survive a power loss.
package durable

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory creates path and its missing parents with mode 0700, and syncs the entry of each.
func CreateDirectory(fs vfs.FS, path string) error {
	var created []string
	for missing := path; missing != fs.PathDir(missing); missing = fs.PathDir(missing) {
		if _, err := fs.Stat(missing); err == nil {
			break
		}
		created = append(created, missing)
	}
	err := fs.MkdirAll(path, 0o700)
	for _, directory := range created {
		if err == nil {
			err = SyncDirectory(fs, fs.PathDir(directory))
		}
	}
	return err
}

// SyncDirectory syncs the entries of the directory at path.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
