package coordinator

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
)

// WriteArchive writes the files under directory as a ZIP archive, except those under excludedPaths, which are relative.
func WriteArchive(output io.Writer, directory string, excludedPaths ...string) error {
	archive, files := zip.NewWriter(output), os.DirFS(directory)
	err := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(excludedPaths, path) {
			return fs.SkipDir
		} else if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		if err != nil {
			return err
		}
		file, err := archive.Create(path)
		if err == nil {
			_, err = file.Write(content)
		}
		return err
	})
	return errors.Join(err, archive.Close())
}

// extractArchive replaces directory with the regular files of a ZIP archive.
func extractArchive(directory string, input io.Reader) error {
	content, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	if slices.ContainsFunc(archive.File, func(file *zip.File) bool { return !file.Mode().IsRegular() }) {
		return errors.New("the archive holds something other than regular files")
	}
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.CopyFS(directory, archive)
}
