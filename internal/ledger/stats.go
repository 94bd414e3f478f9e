package ledger

import "sync/atomic"

type counters struct {
	appendedEntries, backfilledEntries, appendStalls, chunkReads, salvagedSegments, indexRebuilds atomic.Uint64
}

// Stats is a snapshot of the ledger's sizes and of its counters since Open.
type Stats struct {
	LastHeight uint64
	// GapHeights counts the heights in gaps, UnindexedHeights those that a rebuild has yet to read.
	GapHeights, UnindexedHeights uint64
	SegmentCount                 int
	SegmentBytes, IndexBytes     int64
	// QueueBytes and RecentBytes estimate the memory of the entries that wait for the writer, and of
	// all recent entries.
	QueueBytes, RecentBytes int

	AppendedEntries, BackfilledEntries uint64
	// AppendStalls counts the calls of Append that blocked on a full queue.
	AppendStalls uint64
	// ChunkReads counts the chunks that were read from disk.
	ChunkReads                      uint64
	SalvagedSegments, IndexRebuilds uint64
}

// GetStats returns the current statistics.
func (l *Ledger) GetStats() Stats {
	stats := Stats{
		AppendedEntries:   l.counters.appendedEntries.Load(),
		BackfilledEntries: l.counters.backfilledEntries.Load(),
		AppendStalls:      l.counters.appendStalls.Load(),
		ChunkReads:        l.counters.chunkReads.Load(),
		SalvagedSegments:  l.counters.salvagedSegments.Load(),
		IndexRebuilds:     l.counters.indexRebuilds.Load(),
	}
	stats.UnindexedHeights, stats.IndexBytes = l.index.getSizes()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	stats.LastHeight, stats.GapHeights = l.lastHeight, l.listGapsLocked().CountHeights()
	stats.QueueBytes, stats.RecentBytes = l.recent.queueBytes, l.recent.bytes
	stats.SegmentCount = len(l.segments)
	for index := range l.segments {
		stats.SegmentBytes += l.segments[index].bytes
	}
	return stats
}
