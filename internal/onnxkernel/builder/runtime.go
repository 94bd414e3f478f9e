package builder

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
)

const (
	// runtimeVersion is pinned, since package exact relies on how its operators compute. Its makers publish the libraries on npm.
	runtimeVersion = "1.24.3"
	runtimePackage = "onnxruntime-node@" + runtimeVersion
	programPackage = "github.com/kaldmark-port/tallyport/internal/onnxkernel/program"
)

// libraries has the SHA-256 and the architecture of each library, by its path in the archive of runtimePackage.
var libraries = map[string]struct{ architecture, digest string }{
	"package/bin/napi-v6/linux/x64/" + onnxkernel.LibraryFileName:   {"amd64", "92ba8e44d31b80a34f5e805076a044122c3be1fffe0d88ed790de7267b0b2682"},
	"package/bin/napi-v6/linux/arm64/" + onnxkernel.LibraryFileName: {"arm64", "33032cb5b91c12edbf028d7c69fa40a31848d66c0095448758af237d5e0b07db"},
}

// downloadRuntime stores the archive of onnxruntime in directory, and returns its path. npm caches it.
func downloadRuntime(ctx context.Context, directory string) (string, error) {
	if output, err := exec.CommandContext(ctx, "npm", "pack", "--prefer-offline", "--loglevel", "error", "--pack-destination", directory, runtimePackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf(`"npm pack %s" failed; install npm, or pass that command's archive as --runtime: %w: %s`, runtimePackage, err, output)
	}
	return filepath.Join(directory, "onnxruntime-node-"+runtimeVersion+".tgz"), nil
}

func (b *builder) installRuntime(ctx context.Context) (err error) {
	path := b.RuntimeArchivePath
	if path == "" {
		if path, err = downloadRuntime(ctx, b.directory); err != nil {
			return err
		}
		defer os.Remove(path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := b.extractLibraries(file); err != nil {
		return fmt.Errorf("%s is not the archive of %s: %w", path, runtimePackage, err)
	}
	return nil
}

func (b *builder) extractLibraries(compressed io.Reader) error {
	uncompressed, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	archive := tar.NewReader(uncompressed)
	for remainingCount := len(libraries); remainingCount > 0; {
		header, err := archive.Next()
		if err != nil {
			return err
		}
		library, isNeeded := libraries[header.Name]
		if !isNeeded {
			continue
		}
		content, err := io.ReadAll(archive)
		if digest := fmt.Sprintf("%x", sha256.Sum256(content)); err == nil && digest != library.digest {
			return fmt.Errorf("%s has SHA-256 %s, expected %s", header.Name, digest, library.digest)
		}
		if err := errors.Join(err, os.Mkdir(filepath.Join(b.directory, library.architecture), 0o755), b.writeFile(filepath.Join(library.architecture, onnxkernel.LibraryFileName), content)); err != nil {
			return err
		}
		remainingCount--
	}
	return nil
}

// buildPrograms gives the same bytes for the same sources and Go version, so an owner can reproduce them.
func (b *builder) buildPrograms(ctx context.Context) error {
	for _, library := range libraries {
		build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w",
			"-o", filepath.Join(b.directory, library.architecture, onnxkernel.ProgramFileName), programPackage)
		build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+library.architecture, "GOAMD64=v1", "GOARM64=v8.0")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("building the kernel's program needs Go, and a checkout of Tallyport as the working directory: %w: %s", err, output)
		}
	}
	return nil
}
