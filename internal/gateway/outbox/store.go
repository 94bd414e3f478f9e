package outbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/descriptors"
	"github.com/kaldmark-port/tallyport/internal/durable"
)

const (
	memtableBytes = 16 << 20
	// cacheBytes includes the memtables.
	cacheBytes = 4 * memtableBytes
	// reservedBytes is the free space below which the database is not written, since Pebble ends the process if a write to its WAL fails.
	reservedBytes = 2 * memtableBytes
	// inputReservedBytes is the free space that an input file leaves, so that results can be written, and the inputs deleted.
	inputReservedBytes = reservedBytes + memtableBytes
	// maxParallelInputWrites bounds how far writes that have all checked the free space can exceed it, at 32 KiB each.
	maxParallelInputWrites = 64
	// maxExpiryBatchCount bounds the deletions in one commit.
	maxExpiryBatchCount = 4096
)

// store is the directory that format.go describes. A write is durable after the next sync, and never before an earlier write.
type store struct {
	fs             vfs.FS
	inputDirectory string
	db             *pebble.DB
	// inputWrites has an item for each write to an input file that is in progress.
	inputWrites chan struct{}
}

// pebbleLogger discards informational messages.
type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("the database reports an error", "error", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) {
	pebble.DefaultLogger.Fatalf(format, arguments...)
}

// tableGate delays and refuses new tables while the disk is full. Pebble repeats a failed flush at once, which would take
// a core, flood the log, and use up the space of the WAL.
type tableGate struct {
	vfs.FS
	store *store
}

func (g tableGate) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, ".sst") {
		if err := g.store.requireFreeBytes(memtableBytes); err != nil {
			time.Sleep(retryInterval)
			return nil, err
		}
	}
	return g.FS.Create(path, category)
}

func openStore(fs vfs.FS, directory string, logger *slog.Logger) (*store, error) {
	s := &store{fs: fs, inputDirectory: fs.PathJoin(directory, "inputs"), inputWrites: make(chan struct{}, maxParallelInputWrites)}
	if err := durable.CreateDirectory(fs, s.inputDirectory, 0o700); err != nil {
		return nil, err
	}
	// Pebble's Open would wait for space without an end.
	if err := s.requireFreeBytes(reservedBytes); err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	options := &pebble.Options{
		FS: tableGate{fs, s}, CacheSize: cacheBytes, MemTableSize: memtableBytes, MaxOpenFiles: descriptors.GetBudget().IndexCount,
		FormatMajorVersion: pebble.FormatWALSyncChunks, L0CompactionThreshold: 8, L0StopWritesThreshold: 1000, Logger: pebbleLogger{logger},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Nearly every lookup is of a new key.
	// Results get tables of their own. Those hardly overlap, so compactions need not rewrite them with the random keys.
	options.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare, pebble.KeyRange{Start: []byte{prefixResult}, End: []byte{prefixResult + 1}}, pebble.SpanPolicy{})
	var err error
	if s.db, err = pebble.Open(fs.PathJoin(directory, "db"), options); errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("another gateway uses %s", directory)
	} else if err != nil {
		return nil, fmt.Errorf("opening %s: %w", directory, err)
	}
	version, err := s.readValue([]byte{prefixVersion})
	if errors.Is(err, ErrNotFound) {
		err = s.db.Set([]byte{prefixVersion}, []byte(formatVersion), pebble.Sync)
	} else if err == nil && string(version) != formatVersion {
		err = fmt.Errorf("%s has format version %.20q, but this program reads version %s", directory, version, formatVersion)
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *store) close() error { return s.db.Close() }

func (s *store) getFreeBytes() (uint64, error) {
	usage, err := s.fs.GetDiskUsage(s.inputDirectory)
	return usage.AvailBytes, err
}

func (s *store) requireFreeBytes(minBytes uint64) error {
	freeBytes, err := s.getFreeBytes()
	if err == nil && freeBytes < minBytes {
		return fmt.Errorf("%w: %d MiB are free, and it needs %d MiB", ErrDiskFull, freeBytes>>20, minBytes>>20)
	}
	return err
}

// write commits the changes of fill atomically.
func (s *store) write(options *pebble.WriteOptions, fill func(*pebble.Batch)) error {
	if err := s.requireFreeBytes(reservedBytes); err != nil {
		return err
	}
	batch := s.db.NewBatch() // Its changes cannot fail, since it has no index.
	defer batch.Close()
	fill(batch)
	return batch.Commit(options)
}

func (s *store) sync() error { return s.db.LogData(nil, pebble.Sync) }

func (s *store) readValue(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (s *store) readRecord(prefix byte, index uint64, destination codec.Value) error {
	value, err := s.readValue(encodeIndexKey(prefix, index))
	if err != nil {
		return err
	}
	return codec.Decode(value, destination)
}

func (s *store) newIterator(prefix byte) (*pebble.Iterator, error) {
	return s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
}

// scanRecords calls visit in order of the index, until it returns false or an error. value is valid only during the call.
func (s *store) scanRecords(prefix byte, visit func(index uint64, value []byte) (bool, error)) error {
	iterator, err := s.newIterator(prefix)
	if err != nil {
		return err
	}
	for proceeds := iterator.First(); proceeds && err == nil; proceeds = proceeds && iterator.Next() {
		proceeds, err = visit(binary.BigEndian.Uint64(iterator.Key()[1:]), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func (s *store) scanEntries(visit func(index uint64, stored *entry)) error {
	return s.scanRecords(prefixEntry, func(index uint64, value []byte) (bool, error) {
		var stored entry
		if err := codec.Decode(value, &stored); err != nil {
			return false, fmt.Errorf("entry %d: %w", index, err)
		}
		visit(index, &stored)
		return true, nil
	})
}

func (s *store) writeRecord(prefix byte, index uint64, value codec.Value) error {
	return s.write(pebble.NoSync, func(batch *pebble.Batch) {
		_ = batch.Set(encodeIndexKey(prefix, index), codec.Append(nil, value), nil)
	})
}

func (s *store) removeRecord(prefix byte, index uint64) error {
	return s.write(pebble.NoSync, func(batch *pebble.Batch) { _ = batch.Delete(encodeIndexKey(prefix, index), nil) })
}

// writeResult replaces the entry with index, and syncs.
func (s *store) writeResult(index uint64, result *Result) error {
	return s.write(pebble.Sync, func(batch *pebble.Batch) {
		_ = batch.Delete(encodeIndexKey(prefixEntry, index), nil)
		_ = batch.Set(encodeIndexKey(prefixResult, index), codec.Append(make([]byte, 0, len(result.Certificate)+512), result), nil)
		_ = batch.Set(encodeLookupKey(result.device, result.key), binary.BigEndian.AppendUint64(nil, index), nil)
		if result.sequence != 0 {
			_ = batch.Set(append([]byte{prefixSequence}, result.device...), binary.BigEndian.AppendUint64(nil, result.sequence), nil)
		}
	})
}

// readUsedSequence returns 0 if no job of the device has had an outcome.
func (s *store) readUsedSequence(deviceName string) (uint64, error) {
	value, err := s.readValue(append([]byte{prefixSequence}, deviceName...))
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

func (s *store) findResult(deviceName, key string) (index uint64, _ *Result, _ error) {
	value, err := s.readValue(encodeLookupKey(deviceName, key))
	if err != nil {
		return 0, nil, err
	}
	index, result := binary.BigEndian.Uint64(value), new(Result)
	return index, result, s.readRecord(prefixResult, index, result)
}

func (s *store) findLastResultIndex() (index uint64, _ error) {
	iterator, err := s.newIterator(prefixResult)
	if err != nil {
		return 0, err
	}
	if iterator.Last() {
		index = binary.BigEndian.Uint64(iterator.Key()[1:])
	}
	return index, iterator.Close()
}

// removeResultsBefore deletes results in order of their index, up to the first that ended at or after limitMs.
// It keeps those that await their delivery.
func (s *store) removeResultsBefore(ctx context.Context, limitMs int64) error {
	undelivered := map[uint64]bool{}
	for _, prefix := range []byte{prefixDelivery, prefixClaim} {
		if err := s.scanRecords(prefix, func(index uint64, _ []byte) (bool, error) { undelivered[index] = true; return true, nil }); err != nil {
			return err
		}
	}
	var keys [][]byte
	removeKeys := func() error {
		defer func() { keys = keys[:0] }()
		return s.write(pebble.NoSync, func(batch *pebble.Batch) {
			for _, key := range keys {
				_ = batch.Delete(key, nil)
			}
		})
	}
	err := s.scanRecords(prefixResult, func(index uint64, value []byte) (bool, error) {
		var result Result
		if undelivered[index] {
			return true, nil
		} else if err := codec.Decode(value, &result); err != nil || result.endedAtMs >= limitMs {
			return false, err
		}
		if keys = append(keys, encodeIndexKey(prefixResult, index), encodeLookupKey(result.device, result.key)); len(keys) < maxExpiryBatchCount {
			return true, nil
		}
		return ctx.Err() == nil, removeKeys()
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	return removeKeys()
}

func (s *store) getInputPath(index uint64) string {
	return s.fs.PathJoin(s.inputDirectory, strconv.FormatUint(index, 10))
}

// inputWriter checks the free space before each write, since other inputs are written meanwhile.
type inputWriter struct {
	file            io.Writer
	store           *store
	getMinFreeBytes func() uint64
}

func (w inputWriter) Write(data []byte) (int, error) {
	w.store.inputWrites <- struct{}{}
	defer func() { <-w.store.inputWrites }()
	if err := w.store.requireFreeBytes(w.getMinFreeBytes() + uint64(len(data))); err != nil {
		return 0, err
	}
	return w.file.Write(data)
}

// writeInputFile copies source into a synced file, and leaves none after an error. It leaves getMinFreeBytes free.
func (s *store) writeInputFile(index uint64, source io.Reader, getMinFreeBytes func() uint64) (byteCount int64, err error) {
	file, err := durable.CreateFile(s.fs, s.getInputPath(index))
	if err == nil {
		// A vfs.File may modify what it writes, so source must not pass it the input itself through WriteTo.
		if byteCount, err = io.Copy(inputWriter{file, s, getMinFreeBytes}, struct{ io.Reader }{source}); err == nil {
			err = errors.Join(file.Sync(), durable.SyncDirectory(s.fs, s.inputDirectory))
		}
		if err = errors.Join(err, file.Close()); err != nil {
			s.removeInputFile(index)
		}
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return byteCount, err
}

func (s *store) readInputFile(index uint64, byteCount uint32) ([]byte, error) {
	file, err := s.fs.Open(s.getInputPath(index))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, byteCount)
	_, err = io.ReadFull(file, data)
	return data, err
}

// removeInputFile leaves a file that it cannot remove to the next Open.
func (s *store) removeInputFile(index uint64) { _ = s.fs.Remove(s.getInputPath(index)) }

func (s *store) removeInputFilesExcept(used map[uint64]bool) error {
	names, err := s.fs.List(s.inputDirectory)
	for _, name := range names {
		if index, parseError := strconv.ParseUint(name, 10, 64); parseError == nil && !used[index] {
			s.removeInputFile(index)
		}
	}
	return err
}
