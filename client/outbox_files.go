package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const temporaryExtension = ".tmp"

// fileSystem has the calls on a device directory that a test can fail, or cut the power after.
type fileSystem interface {
	ReadFile(path string) ([]byte, error)
	ReadDirectory(path string) ([]os.DirEntry, error)
	// WriteFile creates or truncates a file and syncs its content, but not its directory entry.
	WriteFile(path string, content []byte) error
	Rename(oldPath, newPath string) error
	Link(oldPath, newPath string) error
	Remove(path string) error
	Mkdir(path string) error
	SyncDirectory(path string) error
}

type osFileSystem struct{}

func (osFileSystem) WriteFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

func (osFileSystem) ReadFile(path string) ([]byte, error)             { return os.ReadFile(path) }
func (osFileSystem) ReadDirectory(path string) ([]os.DirEntry, error) { return os.ReadDir(path) }

func (osFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (osFileSystem) Link(oldPath, newPath string) error   { return os.Link(oldPath, newPath) }
func (osFileSystem) Remove(path string) error             { return os.Remove(path) }
func (osFileSystem) Mkdir(path string) error              { return os.Mkdir(path, 0o700) }

func (osFileSystem) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ignoreError returns nil if err is expected.
func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

// replaceFile sets the content of a job's file atomically. The caller holds the job's claim, and syncs the directory.
func replaceFile(files fileSystem, path string, content []byte) error {
	temporaryPath := strings.TrimSuffix(path, filepath.Ext(path)) + temporaryExtension
	err := files.WriteFile(temporaryPath, content)
	if err != nil {
		_ = files.Remove(temporaryPath) // It may not exist.
		return err
	}
	return files.Rename(temporaryPath, path)
}

// createDirectory also syncs an existing entry, whose creator may have been killed before it did.
func createDirectory(files fileSystem, path string) error {
	if err := ignoreError(files.Mkdir(path), fs.ErrExist); err != nil {
		return err
	}
	return files.SyncDirectory(filepath.Dir(path))
}
