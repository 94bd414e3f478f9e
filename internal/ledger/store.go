package ledger

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/descriptors"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	indexDirectoryName = "index"
	indexVersion       = 2
	deleteBatchBytes   = 1 << 20
	// memtableBytes is small, because a batch of over half of it bypasses the memtable, as a full table's does.
	memtableBytes = 256 << 10
	// pebbleCacheBytes leaves about 8 MiB for blocks while a full table is flushed. Pebble subtracts that
	// batch, the current memtable and a recycled one from its cache.
	pebbleCacheBytes = 20 << 20
)

// stateKey sorts after every list of postings.
var stateKey = []byte("state")

// storeState is written in the same batch as the postings that it describes.
type storeState struct {
	version    uint16
	consortium record.ConsortiumID
	tableCount uint32
	// covered holds the heights of which the store has every posting.
	covered RangeSet
}

func (s *storeState) Code(c *codec.Codec) {
	c.Uint16(&s.version)
	c.Fixed(s.consortium[:])
	c.Uint32(&s.tableCount)
	s.covered.Code(c)
}

// store is the Pebble part of the index. It has no write-ahead log: what a crash loses is indexed
// again from the segments. Calls that write must be serialized.
type store struct {
	db    *pebble.DB
	state storeState
	// broken is closed, after brokenErr is set, at Pebble's first background error.
	broken    chan struct{}
	brokenErr error
}

// pebbleLogger turns Pebble's fatal errors, such as a failed sync of its manifest, into a callback.
type pebbleLogger func(error)

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}
func (report pebbleLogger) Fatalf(format string, arguments ...any) {
	report(fmt.Errorf(format, arguments...))
}

// storeFS reports a failed sync of a directory instead of returning it, because Pebble would panic. It also
// reports an I/O error of a read as corruption, since Pebble's errors do not tell it from a failed write.
type storeFS struct {
	vfs.FS
	report func(error)
}

type storeDirectory struct {
	vfs.File
	report func(error)
}

func (fs *storeFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return storeDirectory{file, fs.report}, nil
}

func (d storeDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.report(err)
	}
	return nil
}

type storeFile struct {
	vfs.File
	fs *storeFS
}

func (fs *storeFS) reportReadError(err error) error {
	if classified := classifyReadError(err); errors.Is(classified, errUnreadable) {
		fs.report(classified)
		return classified
	}
	return err
}

func (fs *storeFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, fs.reportReadError(err)
	}
	return storeFile{file, fs}, nil
}

func (f storeFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	return count, f.fs.reportReadError(err)
}

func (f storeFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.reportReadError(err)
}

// isCorruption reports whether the store's files are invalid or lost.
func isCorruption(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, os.ErrNotExist) || pebble.IsCorruptionError(err)
}

// openStore opens or creates the store. It calls notify when the store breaks.
func openStore(parent directory, notify func()) (*store, error) {
	s := &store{state: storeState{version: indexVersion, consortium: parent.consortium}, broken: make(chan struct{})}
	first := make(chan struct{}, 1)
	report := func(err error) {
		select {
		case first <- struct{}{}:
			s.brokenErr = err
			close(s.broken)
			notify()
		default:
		}
	}
	options := &pebble.Options{
		FS:                 &storeFS{parent.fs, report},
		DisableWAL:         true,
		DisableTableStats:  true,
		CacheSize:          pebbleCacheBytes,
		MemTableSize:       memtableBytes,
		MaxOpenFiles:       descriptors.GetBudget().IndexCount,
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		// Few, large flushes arrive. A deep level 0 costs a lookup little and saves most compactions.
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 1000,
		Logger:                pebbleLogger(report),
		EventListener: &pebble.EventListener{
			BackgroundError: report,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { report(fmt.Errorf("%w: %w", errCorrupt, info.Details)) },
		},
	}
	path := parent.joinPath(indexDirectoryName)
	err := removeLogFiles(parent.fs, path)
	if err != nil {
		return nil, err
	}
	if s.db, err = pebble.Open(path, options); err != nil {
		return nil, err
	}
	if err := errors.Join(s.loadState(), s.getError()); err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	return s, nil
}

// removeLogFiles deletes the write-ahead logs that Pebble creates, without records, despite DisableWAL.
// pebble.Open would flush after their replay, and it retries a failed flush forever, as on a full disk.
func removeLogFiles(fs vfs.FS, path string) error {
	names, err := fs.List(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			err = errors.Join(err, fs.Remove(fs.PathJoin(path, name)))
		}
	}
	return err
}

func (s *store) getError() error {
	select {
	case <-s.broken:
		return s.brokenErr
	default:
		return nil
	}
}

func (s *store) loadState() error {
	value, closer, err := s.db.Get(stateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	var state storeState
	if err := decodeChecksummed(value, &state); err != nil {
		return err
	}
	if state.version != indexVersion || state.consortium != s.state.consortium {
		return fmt.Errorf("index has version %d and consortium %s", state.version, state.consortium)
	}
	s.state = state
	return nil
}

// commitBatch writes batch with the current state, and waits until both are in a table file.
func (s *store) commitBatch(batch *pebble.Batch) error {
	if err := errors.Join(s.getError(), batch.Set(stateKey, encodeChecksummed(&s.state), nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-s.broken:
	}
	return s.getError()
}

func (s *store) writeTable(table *postingTable) error {
	batch := s.db.NewBatchWithSize(table.estimateBytes())
	defer batch.Close()
	s.state.tableCount++
	s.state.covered = s.state.covered.Add(table.heights...)
	if err := table.encodeKeys(s.state.tableCount, func(key, value []byte) error { return batch.Set(key, value, nil) }); err != nil {
		return err
	}
	return s.commitBatch(batch)
}

// removeCoverage durably marks heights as unindexed, so that a segment that is restored there gets its chain checked.
func (s *store) removeCoverage(heights RangeSet) error {
	if len(s.state.covered.Intersect(heights...)) == 0 {
		return nil
	}
	s.state.covered = s.state.covered.Subtract(heights...)
	return s.writeTable(new(postingTable))
}

// visitLists passes the lists of searched to visit, in descending order of their highest posting, until
// visit returns false.
func (s *store) visitLists(searched term, visit func(postings []uint64) bool) error {
	// A posting is below 1<<59, so the byte after the term is below 0xff.
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: searched.appendKeyPrefix(nil), UpperBound: append(searched.appendKeyPrefix(nil), 0xff)})
	if err != nil {
		return err
	}
	var postings []uint64
	for valid := iterator.Last(); valid; valid = iterator.Prev() {
		if postings, err = decodePostings(postings[:0], iterator.Key(), iterator.Value()); err != nil || !visit(postings) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

// deleteKeys deletes one batch of the keys, from start on, whose postings are all at pruned heights.
// It returns the next start, or nil at the end.
func (s *store) deleteKeys(start []byte, pruned RangeSet) (next []byte, err error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: stateKey})
	if err != nil {
		return nil, err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	isKept := func(posting uint64) bool { return !pruned.contains(posting >> slotBits) }
	var postings []uint64
	const maxScannedKeys = 1 << 18
	for count, valid := 0, iterator.First(); valid && err == nil; count, valid = count+1, iterator.Next() {
		if batch.Len() >= deleteBatchBytes || count == maxScannedKeys {
			next = slices.Clone(iterator.Key())
			break
		}
		if postings, err = decodePostings(postings[:0], iterator.Key(), iterator.Value()); err == nil && !slices.ContainsFunc(postings, isKept) {
			err = batch.Delete(iterator.Key(), nil)
		}
	}
	if err = errors.Join(err, iterator.Close()); err != nil || batch.Empty() {
		return next, err
	}
	s.state.covered = s.state.covered.Subtract(pruned...)
	return next, s.commitBatch(batch)
}
