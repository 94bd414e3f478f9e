package userkernel

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

// This file reads the inputs of vectors and of comparisons from files.

// ListInputs returns the paths of the files below directory in lexical order, except for hidden ones. It follows links to files.
func ListInputs(directory string, maxInputBytes uint32) (paths []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(directory, name)
		switch isHidden := name != "." && strings.HasPrefix(filepath.Base(name), "."); {
		case err != nil:
			return fmt.Errorf("list the inputs in %s: %w", directory, err)
		case isHidden && entry.IsDir():
			return fs.SkipDir
		case isHidden || entry.IsDir():
			return nil
		}
		info, err := os.Stat(path)
		if err == nil && (!info.Mode().IsRegular() || info.Size() > int64(maxInputBytes)) {
			return fmt.Errorf("the input %s must be a regular file within max_input_bytes, %d", path, maxInputBytes)
		}
		paths = append(paths, path)
		return err
	})
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("%s has no input files", directory)
	}
	return paths, err
}

// listJobInputs is ListInputs for the kernel. If that takes named inputs, each entry of directory is one job's.
func (b *Bundle) listJobInputs(directory string) ([]string, error) {
	paths, err := ListInputs(directory, b.MaxInputBytes)
	if err != nil || b.MaxNamedInputs == 0 {
		return paths, err
	}
	for index, path := range paths {
		relativePath, _ := filepath.Rel(directory, path) // path is below directory.
		entryName, _, _ := strings.Cut(relativePath, string(filepath.Separator))
		paths[index] = filepath.Join(directory, entryName)
	}
	return slices.Compact(paths), nil
}

// readInput returns the bytes of the file at path. Those of a directory are its files, as named inputs in lexical order.
func (b *Bundle) readInput(path string) (input []byte, named []record.NamedInput, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		input, err = os.ReadFile(path)
		return input, nil, err
	}
	paths, err := ListInputs(path, b.MaxInputBytes)
	if err != nil {
		return nil, nil, err
	} else if len(paths) > int(b.MaxNamedInputs) {
		return nil, nil, fmt.Errorf("the directory %s has %d inputs, but max_named_inputs is %d", path, len(paths), b.MaxNamedInputs)
	}
	for _, partPath := range paths {
		part, err := os.ReadFile(partPath)
		if err != nil {
			return nil, nil, err
		}
		input, named = append(input, part...), append(named, record.NamedInput{Name: record.DeriveInputName(partPath), Digest: sha256.Sum256(part), Bytes: uint32(len(part))})
	}
	if _, err := record.NewNamedInputs(named); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return input, named, nil
}
