package upload

import "github.com/kaldmark-port/tallyport/record"

// peerKeys holds the two most recently used keys of each worker, which bounds the dialed connections by the manifest's
// max_workers. The second key serves the jobs that were assigned before a replacement.
type peerKeys struct {
	byWorker map[record.WorkerID][2]record.PublicKey
	// workerCounts has the number of workers with each key, since an owner can enroll the key of another's worker.
	workerCounts map[record.PublicKey]int
}

// recordUse returns the key that peer's has displaced, if no other worker has that key.
func (k *peerKeys) recordUse(peer *record.Endpoint) (retiredKey record.PublicKey, isRetired bool) {
	recent := k.byWorker[peer.Worker]
	if recent[0] == peer.TLSKey {
		return retiredKey, false
	}
	if k.byWorker == nil {
		k.byWorker, k.workerCounts = map[record.WorkerID][2]record.PublicKey{}, map[record.PublicKey]int{}
	}
	k.byWorker[peer.Worker], retiredKey = [2]record.PublicKey{peer.TLSKey, recent[0]}, recent[1]
	if k.workerCounts[peer.TLSKey]++; retiredKey == (record.PublicKey{}) {
		return retiredKey, false
	}
	if k.workerCounts[retiredKey]--; k.workerCounts[retiredKey] > 0 {
		return retiredKey, false
	}
	delete(k.workerCounts, retiredKey)
	return retiredKey, true
}
