package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// checkOutputPath rejects an --output that cannot be written, or that would replace the manifest, a
// file of the credential or one of inputPaths. It runs before a job is spent on that path.
func (f *credentialFlags) checkOutputPath(path string, inputPaths ...string) error {
	switch path {
	case "":
		return nil
	case "-":
		return newUsageError("--output must name a file, because standard output carries the report")
	}
	if info, err := os.Stat(path); err == nil {
		if info.IsDir() {
			return fmt.Errorf("--output %s is a directory; name a file", path)
		}
		for _, inputPath := range append(inputPaths, f.manifestPath, filepath.Join(f.directory, "key.pem"), filepath.Join(f.directory, "identity.json")) {
			if inputInfo, err := os.Stat(inputPath); err == nil && info.Mode().IsRegular() && os.SameFile(info, inputInfo) {
				return newUsageError("--output would replace %s, which this command reads", inputPath)
			}
		}
	}
	if err := probeOutputFile(path); err != nil {
		if pathError, ok := errors.AsType[*fs.PathError](err); ok {
			err = pathError.Err // Its path is that of the temporary file.
		}
		return fmt.Errorf("--output %s cannot be written: %w", path, err)
	}
	return nil
}

// probeOutputFile predicts an error of writeOutputFile, and leaves path unchanged.
func probeOutputFile(path string) error {
	info, err := os.Lstat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && !info.Mode().IsRegular() {
		// Opening a pipe would block, or end its reader's input. A link's target may not exist yet.
		if err := unix.Access(path, unix.W_OK); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Remove(file.Name()))
}

// writeOutputFile replaces a regular file atomically, and writes through a link, pipe or device.
func writeOutputFile(path string, content []byte) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, 0o644)
	}
	return config.ReplaceFile(path, content, 0o644)
}

// pipeGracePeriod lets a result that arrived at the timeout still reach a pipe's reader.
const pipeGracePeriod = time.Second

// writeOutputFileContext is writeOutputFile that abandons a pipe or device once ctx has ended.
func writeOutputFileContext(ctx context.Context, path string, content []byte) error {
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		return writeOutputFile(path, content)
	}
	result := make(chan error, 1)
	go func() { result <- writeOutputFile(path, content) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(pipeGracePeriod):
		return fmt.Errorf("%s was not read in time: %w", path, ctx.Err())
	}
}
