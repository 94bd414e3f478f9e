package userkernel

import (
	"archive/tar"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

// This file writes and reads a kernel's archive: a tar file of its files, compressed with gzip.

const (
	// maxArchiveBytes limits an archive, and also its content.
	maxArchiveBytes   = 2 << 30
	maxArchiveEntries = 10_000
	maxPathBytes      = 1024
	// installedFileMode is that of every file, since the digest does not cover modes.
	installedFileMode = 0o755
)

// WriteArchive writes the bundle's files, with a copy in place of each link. Equal files give equal archives.
func (b *Bundle) WriteArchive(destination io.Writer) error {
	compressed := gzip.NewWriter(destination)
	archive := tar.NewWriter(compressed)
	for _, version := range b.files {
		if version.isDirectory {
			continue
		}
		file, err := os.Open(filepath.Join(b.Directory, version.path))
		if err != nil {
			return err
		}
		if err = archive.WriteHeader(&tar.Header{Name: version.path, Size: version.sizeBytes, Mode: installedFileMode}); err == nil {
			_, err = io.Copy(archive, file)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), compressed.Close(), b.requireUnmodified())
}

// visitArchive calls visit for each file, whose path is valid for fs.ValidPath. It skips directories, and refuses any other entry.
func visitArchive(source io.Reader, visit func(path string, content io.Reader) error) error {
	decompressed, err := gzip.NewReader(source)
	if err != nil {
		return fmt.Errorf(`expected a .tar.gz file from "tallyport kernel pack": %w`, err)
	}
	// The second limit covers the headers, and the first the holes of sparse files.
	remainingBytes, archive := int64(maxArchiveBytes), tar.NewReader(io.LimitReader(decompressed, maxArchiveBytes))
	for range maxArchiveEntries + 1 {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the archive: %w", err)
		}
		switch path := strings.TrimPrefix(header.Name, "./"); {
		case header.Typeflag == tar.TypeDir || header.Typeflag == tar.TypeXGlobalHeader:
		case header.Typeflag != tar.TypeReg:
			return fmt.Errorf(`the entry %.200q is not a regular file; "tallyport kernel pack" replaces links with copies`, header.Name)
		case !fs.ValidPath(path) || path == "." || len(path) > maxPathBytes || strings.ContainsAny(path, forbiddenPathCharacters):
			return fmt.Errorf("the entry %.200q is not a plain path inside the kernel's directory", header.Name)
		case header.Size > remainingBytes:
			return fmt.Errorf("the archive's files exceed the limit of %d bytes", maxArchiveBytes)
		default:
			remainingBytes -= header.Size
			if err := visit(path, archive); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	return fmt.Errorf("the archive has more than %d entries", maxArchiveEntries)
}

// VerifyArchive requires the files in source to have the kernel digest expected. It writes nothing.
func VerifyArchive(source io.Reader, expected record.Digest) error {
	lines := map[string]string{}
	err := visitArchive(source, func(path string, content io.Reader) (err error) {
		if _, isRepeated := lines[path]; isRepeated {
			return errors.New("the path appears twice in the archive")
		}
		lines[path], err = computeListingLine(path, content)
		return err
	})
	if err != nil {
		return err
	}
	listing := sha256.New()
	for _, path := range slices.Sorted(maps.Keys(lines)) {
		listing.Write([]byte(lines[path]))
	}
	if actual := record.Digest(listing.Sum(nil)); actual != expected {
		return fmt.Errorf("the archive's files have the digest %s, expected %s", actual, expected)
	}
	return nil
}

// unpackArchive writes and syncs the files of source in directory, which must be empty.
func unpackArchive(source io.Reader, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return visitArchive(source, func(path string, content io.Reader) error {
		if err := root.MkdirAll(filepath.Dir(path), installedFileMode); err != nil {
			return err
		}
		file, err := root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, installedFileMode)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Sync(), file.Close())
	})
}
