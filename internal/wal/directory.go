package wal

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/durable"
)

const (
	lockName      = "LOCK"
	segmentSuffix = ".wal"
	// unusedSuffix ends the name of a file that is being prepared or awaits recycling.
	unusedSuffix = ".unused"

	// prewriteBytes is small because the page cache allocates folios as large as the write, and
	// each sync then handles the whole folio.
	prewriteBytes = 16 << 10
	// prewriteSyncBytes bounds how much of a segment's preparation a batch's sync can queue behind.
	prewriteSyncBytes = 256 << 10
)

// directory performs the file operations of one WAL.
type directory struct {
	fs       vfs.FS
	path     string
	identity Identity
}

func (d *directory) formatPath(number uint64, suffix string) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%012d%s", number, suffix))
}

// createAndLock creates the directory durably, with its parents, and excludes other processes.
func (d *directory) createAndLock() (io.Closer, error) {
	if err := durable.CreateDirectory(d.fs, d.path, 0o700); err != nil {
		return nil, fmt.Errorf("creating the WAL directory %s: %w", d.path, err)
	}
	lock, err := d.fs.Lock(d.fs.PathJoin(d.path, lockName))
	if err != nil {
		return nil, fmt.Errorf("locking the WAL in %s, which another process may be using: %w", d.path, err)
	}
	return lock, nil
}

// listNumbers returns the numbers of the files with suffix, ascending.
func (d *directory) listNumbers(suffix string) ([]uint64, error) {
	names, err := d.fs.List(d.path)
	var numbers []uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64); err == nil && number != markerNumber && d.fs.PathJoin(d.path, name) == d.formatPath(number, suffix) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// removeFiles durably removes the files with suffix, oldest first.
func (d *directory) removeFiles(suffix string) error {
	numbers, err := d.listNumbers(suffix)
	for _, number := range numbers {
		if err == nil {
			err = d.removeFile(d.formatPath(number, suffix))
		}
	}
	return err
}

func (d *directory) removeFile(path string) error {
	if err := d.fs.Remove(path); err != nil {
		return err
	}
	return durable.SyncDirectory(d.fs, d.path)
}

func (d *directory) renameFile(oldPath, newPath string) error {
	if err := d.fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return durable.SyncDirectory(d.fs, d.path)
}

// prepareSegment turns the file at unusedPath, which is created if absent, into segment number with
// at least sizeBytes written. If first is not nil, the segment starts with that empty batch.
func (d *directory) prepareSegment(ctx context.Context, pace *pacer, unusedPath string, number uint64, sizeBytes int64, first *batchHeader) (*segment, error) {
	header := segmentHeader{magic: [5]byte([]byte(segmentMagic)), version: formatVersion, identity: d.identity, number: number}
	_, _ = rand.Read(header.salt[:]) // Never fails.
	content := appendHeader(nil, &header)
	if first != nil {
		first.salt = header.salt
		content = append(content, encodeBatch(nil, *first, nil)...)
	}
	file, err := d.fs.OpenReadWrite(unusedPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if sizeBytes, err = prewriteFile(ctx, pace, file, sizeBytes); err == nil {
		err = writeAndSync(file, content, 0)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	path := d.formatPath(number, segmentSuffix)
	if err := d.renameFile(unusedPath, path); err != nil {
		return nil, err
	}
	if file, err = d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	return newSegment(header, path, file, sizeBytes), nil
}

// prewriteFile extends file with zeros to at least sizeBytes, and returns its size. Unlike
// fallocate, this leaves a later fdatasync no metadata to write.
func prewriteFile(ctx context.Context, pace *pacer, file vfs.File, sizeBytes int64) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	offset, zeros := info.Size(), make([]byte, prewriteBytes)
	for offset < sizeBytes && err == nil {
		if err = ctx.Err(); err == nil {
			_, err = file.WriteAt(zeros, offset)
		}
		if offset += prewriteBytes; err == nil && offset%prewriteSyncBytes < prewriteBytes {
			if err = file.SyncData(); err == nil && offset < sizeBytes {
				pace.waitForChunk(ctx, sizeBytes-offset, sizeBytes)
			}
		}
	}
	return offset, err
}
