// Package quota divides a worker's input memory among accounts.
//
// Each account has a reserve that no other can use. The rest is shared, and holds at least one input of the largest
// size. Usage exceeds the capacity only through AcquireGuaranteed, and only if that is below four such inputs.
package quota

import "github.com/kaldmark-port/tallyport/record"

// Account is an owner's index, or Anonymous.
type Account uint8

// Anonymous is charged for transfers whose sender is unknown.
const Anonymous Account = record.OwnerCount

const accountCount = record.OwnerCount + 1

// Quota counts bytes. It is not safe for concurrent use.
type Quota struct {
	capacityBytes, maxInputBytes, reserveBytes int64
	usedBytes                                  [accountCount]int64
}

// New divides capacityBytes. Half of what exceeds maxInputBytes goes to the reserves.
func New(capacityBytes, maxInputBytes int64) *Quota {
	q := &Quota{capacityBytes: capacityBytes}
	q.RaiseMaxInputBytes(maxInputBytes)
	return q
}

// RaiseMaxInputBytes divides the capacity for inputs of at least maxInputBytes.
func (q *Quota) RaiseMaxInputBytes(maxInputBytes int64) {
	q.maxInputBytes = max(q.maxInputBytes, min(maxInputBytes, q.capacityBytes))
	q.reserveBytes = (q.capacityBytes - q.maxInputBytes) / (2 * accountCount)
}

// Acquire charges byteCount to account, if it fits.
func (q *Quota) Acquire(account Account, byteCount int) bool {
	return q.acquireWithin(account, byteCount, q.capacityBytes-accountCount*q.reserveBytes)
}

// AcquireGuaranteed is Acquire, except that an owner's first input of the largest size also fits beside one of each faulty owner.
func (q *Quota) AcquireGuaranteed(account Account, byteCount int) bool {
	return q.Acquire(account, byteCount) || q.usedBytes[account]+int64(byteCount) <= q.maxInputBytes &&
		q.acquireWithin(account, byteCount, (record.MaxFaultyOwners+1)*(q.maxInputBytes-q.reserveBytes))
}

func (q *Quota) acquireWithin(account Account, byteCount int, freeSharedBytes int64) bool {
	q.Charge(account, byteCount)
	for _, usedBytes := range q.usedBytes {
		freeSharedBytes -= max(usedBytes-q.reserveBytes, 0)
	}
	if freeSharedBytes < 0 && q.ExceedsReserve(account) {
		q.Release(account, byteCount)
		return false
	}
	return true
}

// Charge charges byteCount to account, whether or not it fits.
func (q *Quota) Charge(account Account, byteCount int) { q.usedBytes[account] += int64(byteCount) }

// Release undoes a charge.
func (q *Quota) Release(account Account, byteCount int) { q.Charge(account, -byteCount) }

// ExceedsReserve reports whether account uses shared memory.
func (q *Quota) ExceedsReserve(account Account) bool { return q.usedBytes[account] > q.reserveBytes }

// ComputeExcessBytes returns by how much holder exceeds its reserve, one input of the largest size, and the usage of
// claimant with a further byteCount. If that is positive, claimant has the better claim to holder's memory.
func (q *Quota) ComputeExcessBytes(holder, claimant Account, byteCount int) int64 {
	return q.usedBytes[holder] - max(q.reserveBytes, q.maxInputBytes, q.usedBytes[claimant]+int64(byteCount))
}

// GetUsedBytes returns the sum over all accounts.
func (q *Quota) GetUsedBytes() (total int64) {
	for _, usedBytes := range q.usedBytes {
		total += usedBytes
	}
	return total
}
