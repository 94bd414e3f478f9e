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

func listFiles(directory string) (files []fileVersion, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		fullPath := filepath.Join(directory, path)
		if !entry.IsDir() && (!entry.Type().IsRegular() && !isInternalLink(directory, path) || strings.ContainsAny(path, forbiddenPathCharacters)) {
			return fmt.Errorf("%q must be a regular file or a relative link to one in the kernel's directory, and its name must have no line break or backslash", fullPath)
		}
		var status unix.Stat_t
		if err := unix.Stat(fullPath, &status); err != nil {
			return fmt.Errorf("stat %s: %w", fullPath, err)
		}
		files = append(files, fileVersion{path, entry.IsDir(), status.Ino, status.Size, status.Ctim.Nano()})
		return nil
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

// isModified stays true once it has seen a modification, since a process may have read the other files.
func (b *Bundle) isModified() bool {
	if files, err := listFiles(b.Directory); err != nil || !slices.Equal(files, b.files) {
		b.wasModified.Store(true)
	}
	return b.wasModified.Load()
}

func (b *Bundle) requireUnmodified() error {
	if b.isModified() {
		return fmt.Errorf("%s: %w", b.Directory, errModified)
	}
	return nil
}
