// Package durable makes changes to files and directories survive a power loss.
package durable

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writebackBytes starts writeback early, so that one sync never has much to write and never delays
// the WAL on the same disk.
const writebackBytes = 1 << 20

const temporarySuffix = ".tmp"

// CreateDirectory creates path and its missing parents with mode, and syncs the entry of each.
func CreateDirectory(fs vfs.FS, path string, mode os.FileMode) error {
	var created []string
	for missing := path; missing != fs.PathDir(missing); missing = fs.PathDir(missing) {
		if _, err := fs.Stat(missing); err == nil {
			break
		}
		created = append(created, missing)
	}
	err := fs.MkdirAll(path, mode)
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

// SyncPath syncs a file that any process may have written, and its name in each directory of path.
// Above the file's own directory, it skips those that are unreadable or on a read-only file system.
func SyncPath(fs vfs.FS, path string) error {
	file, _, err := OpenFile(fs, path)
	if err != nil {
		return err
	}
	directory := fs.PathDir(path)
	if err := errors.Join(file.Sync(), file.Close(), SyncDirectory(fs, directory)); err != nil {
		return err
	}
	for ; directory != fs.PathDir(directory); directory = fs.PathDir(directory) {
		err := SyncDirectory(fs, fs.PathDir(directory))
		if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}

// CreateFile creates or truncates a file that is written back as it grows. The caller must sync the
// file and its directory.
func CreateFile(fs vfs.FS, path string) (vfs.File, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true}), nil
}

// ReplaceFile sets the content of the file at path atomically. Calls for one path must not overlap.
func ReplaceFile(fs vfs.FS, path string, content io.Reader) error {
	return writeAndRename(fs, path+temporarySuffix, path, content)
}

// ReplaceSharedFile is ReplaceFile for a path to which several processes may write the same content at once.
// The first to finish deletes the temporary files of the others, and of crashed calls. So the file may be
// another process's, and the caller must verify and sync it.
func ReplaceSharedFile(fs vfs.FS, path string, content io.Reader) error {
	if err := writeAndRename(fs, path+"."+rand.Text()+temporarySuffix, path, content); errors.Is(err, os.ErrNotExist) {
		_, err = fs.Stat(path)
		return err
	} else if err != nil {
		return err
	}
	names, err := fs.List(fs.PathDir(path))
	for _, name := range names {
		if strings.HasPrefix(name, fs.PathBase(path)+".") && strings.HasSuffix(name, temporarySuffix) {
			_ = fs.Remove(fs.PathJoin(fs.PathDir(path), name)) // It may be gone, or belong to another user.
		}
	}
	return err
}

func writeAndRename(fs vfs.FS, temporaryPath, path string, content io.Reader) error {
	file, err := CreateFile(fs, temporaryPath)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}
