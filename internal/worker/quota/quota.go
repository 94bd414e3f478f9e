// Package quota divides a worker's input memory among accounts.
//
// Each account has a reserve that no other can use. The rest is shared, first come first served, and
// holds at least one input of the largest size. Usage never exceeds the capacity.
package quota

import "github.com/kaldmark-port/tallyport/record"

// Account is an owner's index, or Anonymous.
type Account uint8

// Anonymous is charged for transfers whose sender is unknown.
const Anonymous Account = record.OwnerCount

const accountCount = record.OwnerCount + 1

// Quota counts bytes. It is not safe for concurrent use.
type Quota struct {
	reserveBytes    int64
	freeSharedBytes int64
	usedBytes       [accountCount]int64
}

// New divides capacityBytes. Half of what exceeds maxInputBytes goes to the reserves.
func New(capacityBytes, maxInputBytes int64) *Quota {
	reserveBytes := max(capacityBytes-maxInputBytes, 0) / (2 * accountCount)
	return &Quota{reserveBytes: reserveBytes, freeSharedBytes: capacityBytes - accountCount*reserveBytes}
}

// Acquire charges byteCount to account, if it fits.
func (q *Quota) Acquire(account Account, byteCount int) bool {
	return q.addUsage(account, int64(byteCount))
}

// Release undoes an Acquire.
func (q *Quota) Release(account Account, byteCount int) { q.addUsage(account, -int64(byteCount)) }

func (q *Quota) addUsage(account Account, deltaBytes int64) bool {
	excessBytes := q.usedBytes[account] - q.reserveBytes
	sharedBytes := max(excessBytes+deltaBytes, 0) - max(excessBytes, 0)
	if sharedBytes > q.freeSharedBytes {
		return false
	}
	q.freeSharedBytes -= sharedBytes
	q.usedBytes[account] += deltaBytes
	return true
}

// ExceedsReserve reports whether account uses shared memory.
func (q *Quota) ExceedsReserve(account Account) bool { return q.usedBytes[account] > q.reserveBytes }

// GetUsedBytes returns the sum over all accounts.
func (q *Quota) GetUsedBytes() (total int64) {
	for _, usedBytes := range q.usedBytes {
		total += usedBytes
	}
	return total
}
