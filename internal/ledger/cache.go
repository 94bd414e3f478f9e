package ledger

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

// estimateMemoryBytes estimates the heap that an entry retains, with its Merkle trees.
func estimateMemoryBytes(entry *record.LedgerEntry) int {
	const entryBytes, leafBytes, recordBytes, endpointBytes, voteBytes, evidenceBytes = 768, 80, 256, 80, 184, 8192
	bytes := entryBytes + len(entry.Records)*leafBytes
	for _, item := range entry.Records {
		if item != nil {
			bytes += recordBytes
		}
		switch item := item.(type) {
		case *record.Assignment:
			bytes += len(item.Request.Parameters) + len(item.Request.Reference) + (1+len(item.Replicas))*endpointBytes
		case *record.Extension:
			bytes += len(item.Replicas) * endpointBytes
		case *record.Outcome:
			bytes += len(item.Output)
		case *record.CountedVote:
			bytes += len(item.Output)
		case *record.VoteBatch:
			for index := range item.Votes {
				bytes += voteBytes + len(item.Votes[index].Output)
			}
		case *record.Evidence:
			bytes += evidenceBytes
		}
	}
	return bytes
}

// heldEntry is an entry in memory.
type heldEntry struct {
	entry *record.LedgerEntry
	bytes int
	// buffer is nil unless the entry is the last that a scan decoded from it.
	buffer *scanBuffer

	votesOnce sync.Once
	// votes locates the entry's votes, in ascending order of key. It is set by votesOnce.
	votes []votePosition
	// headers is set with votes, by record index. It holds copies, so that a proof retains no batch.
	headers map[uint32]*record.SignedVoteBatchHeader
}

// recentEntries holds the newest appended entries in ascending order. Its last queueLength entries
// are the queue: the writer has not yet encoded and indexed them.
type recentEntries struct {
	entries                        []*heldEntry
	bytes, queueLength, queueBytes int
	// writtenHeight is the highest appended height that a segment holds. No higher entry is evicted.
	writtenHeight uint64
}

func (r *recentEntries) pushEntry(added *heldEntry) {
	r.entries = append(r.entries, added)
	r.bytes, r.queueBytes, r.queueLength = r.bytes+added.bytes, r.queueBytes+added.bytes, r.queueLength+1
}

func (r *recentEntries) getQueue() []*heldEntry { return r.entries[len(r.entries)-r.queueLength:] }

func (r *recentEntries) evictEntries(maxBytes int) {
	for r.bytes > maxBytes && len(r.entries) > r.queueLength && r.entries[0].entry.Checkpoint.Height <= r.writtenHeight {
		r.bytes -= r.entries[0].bytes
		r.entries[0] = nil
		r.entries = r.entries[1:]
	}
}

func (r *recentEntries) findEntry(height uint64) *heldEntry {
	if len(r.entries) == 0 {
		return nil
	}
	// The heights are consecutive except after a snapshot, so the distance from the end is the index.
	last := len(r.entries) - 1
	if distance := r.entries[last].entry.Checkpoint.Height - height; distance <= uint64(last) {
		if held := r.entries[last-int(distance)]; held.entry.Checkpoint.Height == height {
			return held
		}
	}
	index, found := slices.BinarySearchFunc(r.entries, height, func(held *heldEntry, height uint64) int {
		return cmp.Compare(held.entry.Checkpoint.Height, height)
	})
	if !found {
		return nil
	}
	return r.entries[index]
}

const (
	// maxCacheItems keeps the linear search of a cache short.
	maxCacheItems = 512
	// minCachedEntries covers the heights that several lagging streams need at once. A certificate
	// has votes at up to three heights, and under overload one entry can exceed the cache's maxBytes.
	minCachedEntries = 24
)

// cache holds values by range of heights and evicts the least recently used.
type cache[V any] struct {
	maxBytes int
	// minItems is the number of values that stay even if they exceed maxBytes.
	minItems int

	mutex sync.Mutex
	items []cacheItem[V] // guarded by mutex; the most recently used is last
	bytes int            // guarded by mutex
}

type cacheItem[V any] struct {
	heights Range
	value   V
	bytes   int
}

func (c *cache[V]) findValue(height uint64) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, item := range slices.Backward(c.items) {
		if item.heights.Contains(height) {
			c.items = append(slices.Delete(c.items, index, index+1), item)
			return item.value, true
		}
	}
	return value, false
}

func (c *cache[V]) addValue(heights Range, value V, bytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items, c.bytes = append(c.items, cacheItem[V]{heights, value, bytes}), c.bytes+bytes
	for len(c.items) > maxCacheItems || c.bytes > c.maxBytes && len(c.items) > c.minItems {
		c.bytes -= c.items[0].bytes
		c.items = slices.Delete(c.items, 0, 1)
	}
}

func (c *cache[V]) clearValues() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items, c.bytes = nil, 0
}
