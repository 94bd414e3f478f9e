package consensus

import "time"

// bucket is a token bucket whose tokens are time: it refills at one second per second, and a charge
// is the time that the rate needs to pay for it. It can go into debt by at most maxDebt, so that one
// burst, such as a backlog after a pause, is not punished for long. The zero value is full.
type bucket struct {
	fullTime time.Duration
}

const maxDebt = time.Second

func (b *bucket) charge(now, cost, capacity time.Duration) {
	b.fullTime = min(max(b.fullTime, now)+cost, now+capacity+max(capacity, maxDebt))
}

// getReadyTime returns the time from which the bucket is out of debt.
func (b *bucket) getReadyTime(capacity time.Duration) time.Duration { return b.fullTime - capacity }

// byteBucket is a bucket with a fixed byte rate and capacity.
type byteBucket struct {
	bucket         bucket
	bytesPerSecond int64
	capacity       time.Duration
}

func (b *byteBucket) charge(now time.Duration, byteCount int) {
	b.bucket.charge(now, time.Duration(int64(byteCount)*int64(time.Second)/b.bytesPerSecond), b.capacity)
}

func (b *byteBucket) getReadyTime() time.Duration     { return b.bucket.getReadyTime(b.capacity) }
func (b *byteBucket) isInDebt(now time.Duration) bool { return b.getReadyTime() > now }
