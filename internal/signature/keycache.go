package signature

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// A large table repays its construction in about 30 uses. A point gets one after hotUseCount uses within hotPeriod, so
// a process that verifies little spends no memory on them.
const (
	hotUseCount = 128
	hotPeriod   = 10 * time.Second
)

var (
	// strictKeys holds four times the workers of the port in each generation, and at most 78 MiB.
	strictKeys = keyCache{
		generationSize: 1024, maxLargeTableCount: 1024, minUseCount: 1, smallShape: smallShape, largeShape: largeShape,
		isAcceptable: func(key [32]byte) bool { return ValidateKey(key) == nil },
	}
	// deviceKeys holds at most 52 MiB. Most of the port's devices rarely send a job, and get no table.
	deviceKeys = keyCache{generationSize: 4096, maxLargeTableCount: 64, minUseCount: 3, smallShape: smallShape, largeShape: largeShape}
	basePoints = keyCache{generationSize: 1, maxLargeTableCount: 1, minUseCount: 1, smallShape: smallBaseShape, largeShape: largeBaseShape}
)

// largeBaseTable spares each signature the lock of basePoints, once that has its final table.
var largeBaseTable atomic.Pointer[table]

func getBaseTable() *table {
	found := largeBaseTable.Load()
	if found == nil {
		if found = basePoints.findTable(*curve.ED25519_BASEPOINT_COMPRESSED); found.shape == largeBaseShape {
			largeBaseTable.Store(found)
		}
	}
	return found
}

// keyCache has tables for the keys that were used in this generation, or in the one before. No verdict depends on
// its contents. It is safe for concurrent use.
type keyCache struct {
	generationSize, maxLargeTableCount int
	// minUseCount is the use from which a key has a small table.
	minUseCount            uint64
	smallShape, largeShape tableShape
	// isAcceptable, unless it is nil, limits the keys that get a table.
	isAcceptable func(key [32]byte) bool

	mutex             sync.Mutex
	current, previous map[[32]byte]*cachedKey // guarded by mutex
	largeTableCount   int                     // guarded by mutex
}

type cachedKey struct {
	// These fields are guarded by the cache's mutex.
	useCount    uint64
	periodStart time.Time
	isHot       bool

	buildOnce sync.Once
	table     atomic.Pointer[table]
}

// findTable counts a use of key. It returns nil before minUseCount uses, and if key is not acceptable or not the
// canonical encoding of a point.
func (c *keyCache) findTable(key [32]byte) *table {
	cached, useCount, becameHot := c.countUse(key)
	if useCount < c.minUseCount {
		return nil
	}
	cached.buildOnce.Do(func() {
		if p, isValid := decodePoint(key); isValid && (c.isAcceptable == nil || c.isAcceptable(key)) {
			cached.table.Store(newTable(p, c.smallShape))
		}
	})
	if becameHot && cached.table.Load() != nil {
		p, _ := decodePoint(key)
		cached.table.Store(newTable(p, c.largeShape))
	}
	return cached.table.Load()
}

func (c *keyCache) countUse(key [32]byte) (cached *cachedKey, useCount uint64, becameHot bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached = c.current[key]; cached == nil {
		cached = c.addKeyLocked(key)
	}
	if cached.useCount%hotUseCount == 0 && !cached.isHot {
		now := time.Now()
		if becameHot = cached.useCount > 0 && now.Sub(cached.periodStart) < hotPeriod && c.largeTableCount < c.maxLargeTableCount; becameHot {
			c.largeTableCount++
		}
		cached.periodStart, cached.isHot = now, becameHot
	}
	cached.useCount++
	return cached, cached.useCount, becameHot
}

// addKeyLocked moves key from the previous generation if it is there.
func (c *keyCache) addKeyLocked(key [32]byte) *cachedKey {
	cached := c.previous[key]
	if cached == nil {
		cached = new(cachedKey)
	}
	delete(c.previous, key)
	if len(c.current)%c.generationSize == 0 {
		for _, evicted := range c.previous {
			if evicted.isHot {
				c.largeTableCount--
			}
		}
		c.current, c.previous = map[[32]byte]*cachedKey{}, c.current
	}
	c.current[key] = cached
	return cached
}
