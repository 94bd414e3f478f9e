package byzantine

import (
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// jobRetention exceeds a job's deadline.
const jobRetention = 35 * time.Second

// recentJobs maps request digests to values, for at least jobRetention. Its zero value is ready, and it is safe for concurrent use.
type recentJobs[T any] struct {
	mutex             sync.Mutex
	current, previous map[record.Digest]T // guarded by mutex
	rotationTime      time.Time           // guarded by mutex
}

func (r *recentJobs[T]) storeValue(requestDigest record.Digest, value T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.rotationTime) >= jobRetention {
		r.current, r.previous, r.rotationTime = map[record.Digest]T{}, r.current, time.Now()
	}
	r.current[requestDigest] = value
}

func (r *recentJobs[T]) findValue(requestDigest record.Digest) (value T, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if value, found = r.current[requestDigest]; !found {
		value, found = r.previous[requestDigest]
	}
	return value, found
}
