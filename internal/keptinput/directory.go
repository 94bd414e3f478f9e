package keptinput

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/record"
)

// The directory's layout:
//
//	LOCK
//	incomplete                  the file that is being written, until it is renamed into its bucket
//	20270108T221500.000Z/       a bucket, named for the time after which it takes no input
//	    9f86d081...             an input, named for its SHA-256
//	    size                    the bucket's bytes in decimal, once it has a successor
//	    log-time                the log's wall time at the bucket's last input, in RFC 3339

const (
	// A bucket covers one part in bucketDivisor of the retention time and of the size limit, and is deleted whole.
	bucketDivisor     = 64
	bucketNameLayout  = "20060102T150405.000Z"
	sizeFileName      = "size"
	logTimeFileName   = "log-time"
	temporaryFileName = "incomplete"
	// blockBytes is the unit in which a file counts toward the size limit.
	blockBytes = 4096
)

type bucket struct {
	endTime     time.Time
	storedBytes int64
	// createdAt and writtenAt have monotonic readings. For a bucket that open found, both start as directory.openedAt.
	createdAt, writtenAt time.Time
	// hasNewInput is whether the bucket has taken an input since open.
	hasNewInput bool
	// logTime is the content of logTimeFileName, or zero.
	logTime time.Time
}

// directory is used by one goroutine, except for its atomic fields, renameMutex, listBuckets and readFile.
type directory struct {
	fs            vfs.FS
	path          string
	retention     time.Duration
	maxBytes      int64
	readWallClock func() time.Time
	// renameMutex keeps the names from listBuckets valid.
	renameMutex sync.RWMutex

	// openedAt has a monotonic reading, and openedWallTime is the wall clock's time then.
	openedAt, openedWallTime time.Time
	lock                     io.Closer // Nil until open succeeds.
	buckets                  []*bucket // Oldest first.

	storedBytes   atomic.Int64
	evictedBytes  atomic.Uint64
	logTimeSample atomic.Pointer[logTimeSample]
}

func roundToBlocks(byteCount int64) int64 { return (byteCount/blockBytes + 1) * blockBytes }

// getPath returns the path of b itself for an empty name.
func (d *directory) getPath(b *bucket, name string) string {
	return d.fs.PathJoin(d.path, b.endTime.Format(bucketNameLayout), name)
}

func (d *directory) getTemporaryPath() string { return d.fs.PathJoin(d.path, temporaryFileName) }

// listBuckets returns the buckets on disk without their sizes, oldest first. It ignores all other names.
func (d *directory) listBuckets() (buckets []*bucket, err error) {
	names, err := d.fs.List(d.path)
	slices.Sort(names)
	for _, name := range names {
		if endTime, err := time.Parse(bucketNameLayout, name); err == nil {
			buckets = append(buckets, &bucket{endTime: endTime})
		}
	}
	return buckets, err
}

func (d *directory) readFile(b *bucket, name string) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(b, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// writeFile leaves no partial file in b, after an error or a kill of the process.
func (d *directory) writeFile(b *bucket, name string, content []byte) error {
	if err := d.fs.MkdirAll(d.getPath(b, ""), 0o700); err != nil {
		return err
	}
	file, err := d.fs.Create(d.getTemporaryPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err == nil {
		err = d.fs.Rename(d.getTemporaryPath(), d.getPath(b, name))
	}
	if err != nil {
		return errors.Join(err, d.fs.Remove(d.getTemporaryPath()))
	}
	return nil
}

func (d *directory) open() error {
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	lock, err := d.fs.Lock(d.fs.PathJoin(d.path, "LOCK"))
	if err != nil {
		return fmt.Errorf("locking %s, which only one worker may use: %w", d.path, err)
	}
	_ = d.fs.Remove(d.getTemporaryPath()) // It exists only after a crash, and the next write replaces it.
	buckets, err := d.listBuckets()
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	d.openedAt, d.openedWallTime = time.Now(), d.readWallClock().UTC()
	for index, b := range buckets {
		b.createdAt, b.writtenAt, b.logTime = d.openedAt, d.openedAt, d.readLogTime(b)
		b.storedBytes = d.measureBucket(b, index == len(buckets)-1)
		d.storedBytes.Add(b.storedBytes)
	}
	d.lock, d.buckets = lock, buckets
	d.shortenBuckets()
	return nil
}

// measureBucket counts what it can read, so that one bad sector does not stop new writes.
func (d *directory) measureBucket(b *bucket, isNewest bool) (storedBytes int64) {
	text, _ := d.readFile(b, sizeFileName)
	if recorded, err := strconv.ParseInt(string(text), 10, 64); err == nil && !isNewest {
		return recorded
	}
	names, _ := d.fs.List(d.getPath(b, ""))
	for _, name := range names {
		if info, err := d.fs.Stat(d.getPath(b, name)); err == nil && name != logTimeFileName {
			storedBytes += roundToBlocks(info.Size())
		}
	}
	return storedBytes
}

func (d *directory) close() {
	if d.lock != nil {
		d.recordLogTimes()
		_ = d.lock.Close() // The file is empty.
	}
}

// makeRoom deletes the expired buckets, and then the oldest ones until addedBytes fit the size limit.
func (d *directory) makeRoom(addedBytes int64) error {
	if d.lock == nil {
		if err := d.open(); err != nil {
			return err
		}
	}
	for len(d.buckets) > 0 {
		oldest := d.buckets[0]
		isExpired := d.isExpired(oldest)
		if !isExpired && d.storedBytes.Load()+addedBytes <= d.maxBytes {
			break
		}
		if err := d.fs.RemoveAll(d.getPath(oldest, "")); err != nil {
			return err
		}
		d.buckets = d.buckets[1:]
		if d.storedBytes.Add(-oldest.storedBytes); !isExpired {
			d.evictedBytes.Add(uint64(oldest.storedBytes))
		}
	}
	return nil
}

// selectBucket returns the bucket for an input that arrives now.
func (d *directory) selectBucket() *bucket {
	wallTime := d.readWallClock().UTC()
	next := &bucket{endTime: wallTime.Add(d.getBucketSpan()).Truncate(time.Millisecond), createdAt: time.Now()}
	if len(d.buckets) > 0 {
		newest := d.buckets[len(d.buckets)-1]
		if wallTime.Before(newest.endTime) && time.Since(newest.createdAt) < d.getBucketSpan() && newest.storedBytes < d.maxBytes/bucketDivisor {
			return newest
		}
		_ = d.writeFile(newest, sizeFileName, strconv.AppendInt(nil, newest.storedBytes, 10)) // It only shortens open.
		if !next.endTime.After(newest.endTime) {
			next.endTime = newest.endTime.Add(time.Millisecond)
		}
	}
	d.buckets = append(d.buckets, next)
	return next
}

func (d *directory) writeInput(digest record.Digest, content []byte) error {
	addedBytes := roundToBlocks(int64(len(content)))
	if addedBytes > d.maxBytes {
		return fmt.Errorf("an input of %d bytes exceeds kept_inputs.max_mib", len(content))
	}
	if err := d.makeRoom(addedBytes); err != nil {
		return err
	}
	target := d.selectBucket()
	target.writtenAt, target.hasNewInput = time.Now(), true
	d.recordLogTime(target)
	if existing, err := d.readFile(target, digest.String()); err == nil && bytes.Equal(existing, content) {
		return nil
	}
	if err := d.writeFile(target, digest.String(), content); err != nil {
		return err
	}
	target.storedBytes += addedBytes
	d.storedBytes.Add(addedBytes)
	return nil
}
