package certificate

import "sync"

// cacheGenerationSize covers the vote batches of several seconds at full load.
const cacheGenerationSize = 8192

// signatureCache remembers the results of recent signature checks. A key holds the signed value and
// its signatures, so a hit proves the same as a check. The zero value is empty.
type signatureCache[K comparable] struct {
	mutex             sync.Mutex
	current, previous map[K]*cachedResult // guarded by mutex
}

type cachedResult struct {
	once sync.Once
	err  error
}

// verifyOnce returns the result of verify, which concurrent callers with one key run only once.
func (c *signatureCache[K]) verifyOnce(key K, verify func() error) error {
	c.mutex.Lock()
	result := c.current[key]
	if result == nil {
		result = c.previous[key]
	}
	if result == nil {
		if c.current == nil || len(c.current) == cacheGenerationSize {
			c.previous, c.current = c.current, map[K]*cachedResult{}
		}
		result = new(cachedResult)
		c.current[key] = result
	}
	c.mutex.Unlock()
	result.once.Do(func() { result.err = verify() })
	return result.err
}
