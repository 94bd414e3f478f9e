package userkernel

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A file system's clock advances in steps of a timer tick, or of up to 2 s if it stores no fraction of a second.
const (
	fineTimeStep   = 20 * time.Millisecond
	coarseTimeStep = 2 * time.Second
)

// forbiddenPathCharacters would make the listing of the files ambiguous.
const forbiddenPathCharacters = "\r\n\\"

var errModified = errors.New("the files changed after they were hashed")

// fileVersion detects a modification of a file or directory without reading it. Unlike the modification
// time, the change time cannot be set.
type fileVersion struct {
	path                 string
	isDirectory          bool
	inode                uint64
	sizeBytes, changedNs int64
}

func readFileVersion(directory, path string) (fileVersion, error) {
	var status unix.Stat_t
	if err := unix.Stat(directory+"/"+path, &status); err != nil {
		return fileVersion{}, fmt.Errorf("stat %s: %w", filepath.Join(directory, path), err)
	}
	return fileVersion{path, status.Mode&unix.S_IFMT == unix.S_IFDIR, status.Ino, status.Size, status.Ctim.Nano()}, nil
}

func listFiles(directory string) (files []fileVersion, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		fullPath := filepath.Join(directory, path)
		if !entry.IsDir() && (!entry.Type().IsRegular() && !isInternalLink(directory, path) || strings.ContainsAny(path, forbiddenPathCharacters)) {
			return fmt.Errorf("%q must be a regular file or a relative link to one in the kernel's directory, and its name must have no line break or backslash", fullPath)
		}
		version, err := readFileVersion(directory, path)
		files = append(files, version)
		return err
	})
	slices.SortFunc(files, func(a, b fileVersion) int { return strings.Compare(a.path, b.path) })
	return files, err
}

// isInternalLink reports whether path leads to a regular file without leaving directory. A kernel can read no other.
func isInternalLink(directory, path string) bool {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return false
	}
	defer root.Close()
	info, err := root.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// awaitNextTimeStep returns once any further modification gives the file another change time.
func (v fileVersion) awaitNextTimeStep() {
	changeTime, step := time.Unix(0, v.changedNs), fineTimeStep
	if changeTime.Nanosecond() == 0 {
		step = coarseTimeStep
	}
	if age := time.Since(changeTime); age.Abs() < step {
		time.Sleep(step - age)
	}
}

// isModified stays true once it has seen a modification, since a process may have read the other files. It lists
// no directory, because a new or removed name changes that directory's version.
func (b *Bundle) isModified() bool {
	for _, expected := range b.files {
		if version, err := readFileVersion(b.Directory, expected.path); err != nil || version != expected {
			b.wasModified.Store(true)
		}
	}
	return b.wasModified.Load()
}

func (b *Bundle) requireUnmodified() error {
	if b.isModified() {
		return fmt.Errorf("%s: %w", b.Directory, errModified)
	}
	return nil
}
