// Package volumetest writes directories as the kubelet does for a secret, config map or projected volume:
//
//	..TIMESTAMP/NAME   the files
//	..data             a link to ..TIMESTAMP, which an update replaces atomically
//	NAME               a link to ..data/NAME, for the first component of each path
package volumetest

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const dataLink = "..data"

// Write creates or updates the volume in directory, whose directories are then read-only. Its files get mode, and
// groupID unless that is -1.
func Write(t testing.TB, directory string, files map[string][]byte, mode fs.FileMode, groupID int) {
	t.Helper()
	require.NoError(t, os.MkdirAll(directory, 0o755))
	setDirectoryModes(t, directory, 0o755)
	t.Cleanup(func() { setDirectoryModes(t, directory, 0o755) })
	current, err := os.MkdirTemp(directory, "..2027_03_01_06_00_00.")
	require.NoError(t, err)
	for name, content := range files {
		path := filepath.Join(current, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, content, mode))
		require.NoError(t, os.Chmod(path, mode))
		require.NoError(t, os.Chown(path, -1, groupID))
		first, _, _ := strings.Cut(name, "/")
		if _, err := os.Lstat(filepath.Join(directory, first)); err != nil {
			require.NoError(t, os.Symlink(filepath.Join(dataLink, first), filepath.Join(directory, first)))
		}
	}
	previous, _ := os.Readlink(filepath.Join(directory, dataLink)) // A new volume has none.
	require.NoError(t, os.Symlink(filepath.Base(current), filepath.Join(directory, "..data_tmp")))
	require.NoError(t, os.Rename(filepath.Join(directory, "..data_tmp"), filepath.Join(directory, dataLink)))
	if previous != "" {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, previous)))
	}
	setDirectoryModes(t, directory, 0o555)
}

func setDirectoryModes(t testing.TB, directory string, mode fs.FileMode) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return os.Chmod(path, mode)
	}))
}

// ReadFiles returns the content of each file below directory, by its relative path.
func ReadFiles(t testing.TB, directory string) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return files
}
