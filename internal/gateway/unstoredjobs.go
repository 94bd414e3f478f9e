package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// retryWindow is how long a POST without a key counts as the retry of an equal one whose job could not be stored.
const retryWindow = 10 * time.Minute

// unstoredJobs holds the random keys of the running jobs whose devices got an error, which invites a retry. It is safe for concurrent use.
type unstoredJobs struct {
	mutex    sync.Mutex
	byDevice map[string][]unstoredJob // guarded by mutex
}

type unstoredJob struct {
	key           string
	requestDigest record.Digest
}

func (u *unstoredJobs) add(deviceName, key string, requestDigest record.Digest) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byDevice == nil {
		u.byDevice = map[string][]unstoredJob{}
	}
	u.byDevice[deviceName] = append(u.byDevice[deviceName], unstoredJob{key, requestDigest})
	time.AfterFunc(retryWindow, func() { u.remove(deviceName, key) })
}

// remove follows a request that names key.
func (u *unstoredJobs) remove(deviceName, key string) {
	u.takeFirst(deviceName, func(job unstoredJob) bool { return job.key == key })
}

// takeKey removes and returns the key of a job with requestDigest, or returns "".
func (u *unstoredJobs) takeKey(deviceName string, requestDigest record.Digest) string {
	return u.takeFirst(deviceName, func(job unstoredJob) bool { return job.requestDigest == requestDigest })
}

func (u *unstoredJobs) takeFirst(deviceName string, matches func(unstoredJob) bool) (key string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	jobs := u.byDevice[deviceName]
	if index := slices.IndexFunc(jobs, matches); index >= 0 {
		key = jobs[index].key
		u.byDevice[deviceName] = slices.Delete(jobs, index, index+1)
	}
	return key
}
