package ledger

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/record"
)

// backfillVerifierCount is the number of goroutines with which one Backfill call checks signatures.
const backfillVerifierCount = 4

// Append accepts a final entry, which it does not verify. On return every read and lookup sees the
// entry; it is durable after Sync, or about a second later. A height above GetLastHeight+1 leaves a
// gap, and a stored or pruned one is ignored. Append blocks only while the queue is full, or to
// write a height that is in a gap.
func (l *Ledger) Append(entry *record.LedgerEntry) error {
	height := entry.Checkpoint.Height
	if !AllHeights.Contains(height) {
		return fmt.Errorf("%w: height %d is outside %s", ErrInvalidEntry, height, AllHeights)
	}
	inGap, err := l.enqueueEntry(&heldEntry{entry: entry, bytes: estimateMemoryBytes(entry)})
	if inGap {
		return l.fillGaps([]*record.LedgerEntry{entry})
	}
	return err
}

func (l *Ledger) enqueueEntry(added *heldEntry) (inGap bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.recent.queueBytes >= l.limits.queueBytes {
		l.counters.appendStalls.Add(1)
	}
	for l.recent.queueBytes >= l.limits.queueBytes && l.err == nil {
		l.queueShrunk.Wait()
	}
	height := added.entry.Checkpoint.Height
	if l.err != nil || height <= l.lastHeight {
		return l.err == nil && l.isAbsentLocked(height), l.err
	}
	l.lastHeight, l.stored = height, l.stored.Add(Range{height, height})
	l.knownEpochHeight.Store(height)
	if len(l.deferred) > 0 && l.deferred[0].heights.Last <= height {
		sendSignal(l.deferredReached)
	}
	l.recent.pushEntry(added)
	l.recent.evictEntries(l.limits.recentBytes)
	l.counters.appendedEntries.Add(1)
	sendSignal(l.queued)
	return false, nil
}

func (l *Ledger) isAbsentLocked(height uint64) bool {
	return !l.stored.contains(height) && !l.pruned.contains(height)
}

// sendSignal wakes the receiver of a channel of capacity 1, without blocking.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Backfill verifies consecutive entries from a peer, and stores those that the ledger lacks. If one
// is invalid, it stores none and returns ErrInvalidEntry. It may run concurrently with Append. Batches
// of a megabyte or more compress best, and one that does not continue the last starts a new segment.
func (l *Ledger) Backfill(entries []*record.LedgerEntry) error {
	for index := 1; index < len(entries); index++ {
		if height, previous := entries[index].Checkpoint.Height, entries[index-1].Checkpoint.Height; height != previous+1 {
			return fmt.Errorf("%w: height %d follows height %d", ErrInvalidEntry, height, previous)
		}
	}
	var group errgroup.Group
	for part := range slices.Chunk(entries, len(entries)/backfillVerifierCount+1) {
		group.Go(func() error {
			for _, entry := range part {
				if err := l.verifier.VerifyEntry(entry); err != nil {
					return fmt.Errorf("%w at height %d: %w", ErrInvalidEntry, entry.Checkpoint.Height, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return l.fillGaps(entries)
}

func (l *Ledger) fillGaps(entries []*record.LedgerEntry) error {
	defer sendSignal(l.queued) // The writer goroutine schedules the sync.
	return l.runWrite(func() error {
		for _, entry := range entries {
			if !l.claimHeight(entry.Checkpoint.Height) {
				continue
			}
			if err := l.storeEntry(&l.backfillWriter, entry); err != nil {
				return err
			}
			l.counters.backfilledEntries.Add(1)
		}
		if err := l.backfillWriter.flushChunk(); err != nil {
			return err
		}
		if l.getStored().contains(l.backfillWriter.current.heights.Last + 1) {
			return l.backfillWriter.sealFile()
		}
		return nil
	})
}

// claimHeight reports whether height is absent. It raises lastHeight, so that a concurrent Append
// of that height waits for writeMutex and does not store it a second time.
func (l *Ledger) claimHeight(height uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastHeight = max(l.lastHeight, height)
	return l.isAbsentLocked(height)
}

// Sync makes every accepted entry durable.
func (l *Ledger) Sync() error {
	return l.runWrite(func() error { return l.applyToWriters((*segmentWriter).syncEntries) })
}

// Seal puts every accepted entry in a sealed segment, so that Archive copies it.
func (l *Ledger) Seal() error {
	return l.runWrite(func() error { return l.applyToWriters((*segmentWriter).sealEntries) })
}

// runWrite runs write under writeMutex, unless the ledger has stopped. An error stops the ledger.
func (l *Ledger) runWrite(write func() error) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	err := l.Err()
	if err != nil {
		return err
	}
	if err = write(); err != nil {
		err = fmt.Errorf("writing ledger %s: %w", l.directory.path, err)
		l.stop(err)
	}
	return err
}

func (l *Ledger) listWriters() []*segmentWriter {
	return []*segmentWriter{&l.appendWriter, &l.backfillWriter}
}

// applyToWriters drains the queue and then applies operation to both writers.
func (l *Ledger) applyToWriters(operation func(*segmentWriter) error) error {
	if err := l.drainQueue(); err != nil {
		return err
	}
	for _, writer := range l.listWriters() {
		if err := operation(writer); err != nil {
			return err
		}
	}
	return nil
}

// storeEntry indexes entry and gives it to writer. The caller holds writeMutex.
func (l *Ledger) storeEntry(writer *segmentWriter, entry *record.LedgerEntry) error {
	encoded, outline := l.encoder.encodeEntry(l.directory.consortium, entry)
	l.index.addEntry(entry, outline)
	return writer.addEncodedEntry(&entry.Checkpoint, encoded)
}

// drainQueue indexes and encodes the entries that are queued now. The caller holds writeMutex.
func (l *Ledger) drainQueue() error {
	l.mutex.RLock()
	queue := slices.Clone(l.recent.getQueue())
	l.mutex.RUnlock()
	for _, next := range queue {
		if err := l.storeEntry(&l.appendWriter, next.entry); err != nil {
			return err
		}
		l.mutex.Lock()
		l.recent.queueLength--
		l.recent.queueBytes -= next.bytes
		l.mutex.Unlock()
		l.queueShrunk.Broadcast()
	}
	return nil
}

// runWriter drains the queue, and syncs at most syncDelay after a change. Idle, it has no timer.
// It signals chainCheckDue for the epochs after knownEpoch.
func (l *Ledger) runWriter(knownEpoch uint32) {
	var syncDue <-chan time.Time
	for err := error(nil); err == nil; {
		select {
		case <-l.stopped:
			return
		case <-syncDue:
			if syncDue, err = nil, l.Sync(); err == nil {
				err = l.runWrite(l.saveProvenFile)
			}
		case <-l.queued:
			if syncDue == nil {
				syncDue = time.After(l.limits.syncDelay)
			}
			err = l.runWrite(l.drainQueue)
			if epoch := l.manifest.GetLatest().Epoch; epoch > knownEpoch {
				knownEpoch = epoch
				sendSignal(l.chainCheckDue)
			}
		}
	}
}
