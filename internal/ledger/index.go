package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/kaldmark-port/tallyport/record"
)

// index finds the heights of a term. New postings go to the active table. A full table is frozen,
// and the indexer goroutine writes it to the store. That goroutine also indexes the stored heights
// that the store lacks, and replaces a corrupt store.
type index struct {
	ledger *Ledger
	// work wakes the indexer goroutine.
	work chan struct{}

	// storeMutex serializes writes to the store, and its replacement.
	storeMutex sync.Mutex

	mutex  sync.RWMutex
	store  *store        // guarded by mutex; changed only with storeMutex too; nil once closed
	active *postingTable // guarded by mutex
	// frozen is empty while the indexer has no table to write.
	frozen *postingTable // guarded by mutex
	// unindexed holds the stored heights whose postings may be in neither a table nor the store.
	unindexed RangeSet // guarded by mutex
	// corruptStore is the newest store in which a lookup found corruption.
	corruptStore *store // guarded by mutex
	// changed is closed and replaced when frozen is emptied, unindexed changes or a segment has been checked.
	changed chan struct{} // guarded by mutex
}

func openIndex(l *Ledger) (*index, error) {
	x := &index{ledger: l, work: make(chan struct{}, 1), active: new(postingTable), frozen: new(postingTable), changed: make(chan struct{})}
	var err error
	if x.store, err = openStore(l.directory, x.wakeIndexer); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil, err // The index is intact, and a rebuild would read the whole ledger.
	} else if err != nil {
		return x, x.replaceStore(err)
	}
	if err := x.store.removeCoverage(l.listReplacedUnprovenHeights()); isCorruption(err) {
		return x, x.replaceStore(err)
	} else if err != nil {
		return nil, errors.Join(err, x.store.db.Close())
	}
	x.unindexed = l.stored.Subtract(x.store.state.covered...)
	x.wakeIndexer()
	return x, nil
}

func (x *index) wakeIndexer() { sendSignal(x.work) }

func (x *index) broadcastLocked() {
	close(x.changed)
	x.changed = make(chan struct{})
}

// wakeLookups makes the waiting lookups search again.
func (x *index) wakeLookups() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.broadcastLocked()
}

// replaceStore starts a rebuild in an empty store.
func (x *index) replaceStore(cause error) (err error) {
	l := x.ledger
	l.logger.Warn("rebuilding the ledger index", "cause", cause)
	l.counters.indexRebuilds.Add(1)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	defer x.broadcastLocked()
	if x.store != nil {
		_ = x.store.db.Close() // Its files are deleted next.
	}
	x.store = nil
	if lastHeight := l.GetLastHeight(); lastHeight > 0 {
		x.unindexed = RangeSet{{1, lastHeight}}
	}
	if err := l.directory.fs.RemoveAll(l.directory.joinPath(indexDirectoryName)); err != nil {
		return err
	}
	x.store, err = openStore(l.directory, x.wakeIndexer)
	x.wakeIndexer()
	return err
}

// closeIndex closes the store, after writing the tables if flush is true.
func (x *index) closeIndex(flush bool) (err error) {
	x.storeMutex.Lock()
	defer x.storeMutex.Unlock()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.store == nil {
		return nil
	}
	for _, table := range []*postingTable{x.frozen, x.active} {
		if flush && err == nil && len(table.heights) > 0 {
			err = x.store.writeTable(table)
		}
	}
	if flush && err == nil {
		err = x.store.removeCoverage(x.store.state.covered.Subtract(x.ledger.getStored()...))
	}
	if isCorruption(err) {
		err = nil // The next process finds the corruption again, and rebuilds.
	}
	err = errors.Join(err, x.store.db.Close())
	x.store = nil
	return err
}

// addEntry adds the postings of entry, and its outline unless that is nil. It blocks while both tables are full.
func (x *index) addEntry(entry *record.LedgerEntry, outline []byte) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for stopped := false; x.active.isFull(x.ledger.limits.tablePostings) && !stopped; {
		if len(x.frozen.heights) == 0 {
			x.active, x.frozen = x.frozen, x.active
			x.wakeIndexer()
			break
		}
		changed := x.changed
		x.mutex.Unlock()
		select {
		case <-changed:
		case <-x.ledger.stopped:
			stopped = true
		}
		x.mutex.Lock()
	}
	x.active.addEntry(entry, outline)
}

// writeStore runs write on the store. Corruption replaces the store; another error stops the ledger.
func (x *index) writeStore(write func(*store) error) error {
	x.storeMutex.Lock()
	defer x.storeMutex.Unlock()
	if err := x.ledger.Err(); err != nil {
		return err
	}
	x.mutex.RLock()
	current, corrupt := x.store, x.store == x.corruptStore
	x.mutex.RUnlock()
	err := current.getError()
	if corrupt {
		err = errCorrupt
	} else if err == nil {
		err = write(current)
	}
	if err == nil {
		// A table can hold heights that were pruned after they were added.
		err = current.removeCoverage(x.ledger.ListPruned())
	}
	if isCorruption(err) {
		err = x.replaceStore(err)
	}
	if err != nil {
		err = fmt.Errorf("writing the index of ledger %s: %w", x.ledger.directory.path, err)
		x.ledger.stop(err)
	}
	return err
}

func (x *index) writeFrozenTable(current *store) error {
	x.mutex.RLock()
	frozen, empty := x.frozen, len(x.frozen.heights) == 0
	x.mutex.RUnlock()
	if empty {
		return nil
	}
	if err := current.writeTable(frozen); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	frozen.clearTable()
	x.broadcastLocked()
	return nil
}

// runIndexer writes frozen tables and reacts to a broken store.
func (x *index) runIndexer() {
	for x.writeStore(x.writeFrozenTable) == nil {
		select {
		case <-x.work:
		case <-x.ledger.stopped:
			return
		}
	}
}

// addUnindexed makes lookups wait until the rebuilder has read heights.
func (x *index) addUnindexed(heights Range) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.unindexed = x.unindexed.Add(heights)
	x.broadcastLocked()
}

// runRebuilder runs the chain checks, and then indexes the unindexed heights. It is not part of
// runIndexer, because a read that finds corruption waits for the writer, which may be waiting for the indexer.
func (x *index) runRebuilder() {
	l := x.ledger
	var checked RangeSet
	for {
		x.mutex.RLock()
		target, unindexed, changed := x.store, x.unindexed, x.changed
		x.mutex.RUnlock()
		if len(unindexed.Subtract(checked...)) > 0 || l.hasUncheckedSegment() {
			if l.checkChain(unindexed) != nil {
				return
			}
			checked = unindexed
			continue
		}
		if len(unindexed) > 0 {
			if x.rebuildTable(target, unindexed[0]) != nil {
				return
			}
			continue
		}
		select {
		case <-changed:
		case <-l.deferredReached:
			if l.runWrite(l.publishDeferredSegments) != nil {
				return
			}
			checked = nil
		case <-l.chainCheckDue:
		case <-x.ledger.stopped:
			return
		}
	}
}

// rebuildTable indexes one table's worth of the lowest of heights, unless target is replaced first.
func (x *index) rebuildTable(target *store, heights Range) error {
	l := x.ledger
	// A Backfill in progress may have had postings in the replaced store. Wait until it is readable.
	if err := l.runWrite(func() error { return nil }); err != nil {
		return err
	}
	var table postingTable
	var encoder entryEncoder
	done := Range{heights.First, heights.First - 1}
	for entry, err := range l.ReadRange(heights) {
		done.Last++
		if err == nil {
			_, outline := encoder.encodeEntry(l.directory.consortium, entry)
			table.addEntry(entry, outline)
		} else if errors.Is(err, ErrNotFound) {
			// The height is in a gap or pruned. Backfill indexes what it stores.
			absent := RangeSet{{done.Last, heights.Last}}.Subtract(l.getStored()...)
			if len(absent) > 0 && absent[0].First == done.Last {
				done.Last = absent[0].Last
			}
		} else {
			l.stop(fmt.Errorf("rebuilding the index of ledger %s: %w", l.directory.path, err))
		}
		if table.isFull(l.limits.tablePostings) || l.Err() != nil {
			break
		}
	}
	return x.writeStore(func(current *store) error {
		if current != target {
			return nil
		}
		if err := current.writeTable(&table); err != nil {
			return err
		}
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.unindexed = x.unindexed.Subtract(done)
		x.broadcastLocked()
		return nil
	})
}

// deletePruned deletes the keys that refer only to pruned heights.
func (x *index) deletePruned(pruned RangeSet) error {
	for start := []byte{postingPrefix}; start != nil; {
		err := x.writeStore(func(current *store) (err error) {
			start, err = current.deleteKeys(start, pruned)
			return err
		})
		if err != nil {
			return err
		}
	}
	return x.writeStore(func(current *store) error { return current.deleteOutlines(pruned) })
}

// indexAnswer is the result of one search of the index.
type indexAnswer struct {
	// heights is ascending.
	heights []uint64
	// unindexed holds the heights that the search did not cover. changed is closed when a new search
	// may cover more.
	unindexed RangeSet
	changed   <-chan struct{}
}

// findHeights returns the highest limit heights among queued and those of the postings of searched that match.
func (x *index) findHeights(searched term, queued []uint64, match func(posting uint64) bool, limit int) (indexAnswer, error) {
	heights := queued
	addPostings := func(postings []uint64) {
		for _, posting := range postings {
			if match(posting) {
				heights = append(heights, posting>>slotBits)
			}
		}
		slices.Sort(heights)
		heights = slices.Compact(heights)
		heights = heights[max(0, len(heights)-limit):]
	}
	x.mutex.RLock()
	current, answer := x.store, indexAnswer{unindexed: x.unindexed, changed: x.changed}
	if current == nil {
		x.mutex.RUnlock()
		return answer, ErrClosed
	}
	addPostings(x.frozen.appendPostings(x.active.appendPostings(nil, searched), searched))
	err := current.visitLists(searched, func(postings []uint64) bool {
		if len(heights) == limit && postings[0]>>slotBits < heights[0] {
			return false
		}
		addPostings(postings)
		return true
	})
	x.mutex.RUnlock()
	if isCorruption(classifyReadError(err)) {
		x.mutex.Lock()
		if x.store == current {
			x.corruptStore = current
		}
		x.mutex.Unlock()
		x.wakeIndexer()
		answer.unindexed, err = RangeSet{AllHeights}, nil
	}
	answer.heights = heights
	return answer, err
}

func (x *index) getSizes() (unindexedHeights uint64, diskBytes int64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.store != nil {
		diskBytes = int64(x.store.db.Metrics().DiskSpaceUsage())
	}
	return x.unindexed.CountHeights(), diskBytes
}
