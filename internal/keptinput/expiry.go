package keptinput

import (
	"cmp"
	"slices"
	"time"
)

// maxClockSettlingTime is how long after open the wall clock may still be wrong, as it can be after a boot.
const maxClockSettlingTime = 10 * time.Minute

func (d *directory) getBucketSpan() time.Duration { return d.retention / bucketDivisor }

// isExpired uses wall clocks only for inputs from before open. The log's must then say so, and also the worker's, both
// at open and now. Each is compared with its own reading at the write, if that was recorded.
func (d *directory) isExpired(b *bucket) bool {
	if time.Since(b.writtenAt) >= d.retention {
		return true
	}
	uptime, expiryTime := time.Since(d.openedAt), b.endTime.Add(d.retention)
	return !b.hasNewInput && uptime >= min(d.getBucketSpan(), maxClockSettlingTime).Truncate(expiryInterval) &&
		!d.openedWallTime.Add(uptime).Before(expiryTime) && !d.readWallClock().Before(expiryTime) &&
		!d.convertToLogTime(time.Now()).Before(cmp.Or(b.logTime, b.endTime).Add(d.retention))
}

// shortenBuckets ends the buckets that a longer retention time or a wrong clock has named too far ahead. It leaves one
// whose name is its only date, and whose files are dated ahead too, since the wall clock may then be behind.
func (d *directory) shortenBuckets() {
	d.renameMutex.Lock()
	defer d.renameMutex.Unlock()
	shortened := bucket{endTime: d.openedWallTime.Truncate(time.Millisecond)}
	for _, b := range d.buckets {
		isTooLong := b.endTime.Sub(d.openedWallTime) > d.getBucketSpan() && shortened.endTime.Before(b.endTime)
		if isTooLong && (!b.logTime.IsZero() || d.wasWrittenBeforeOpen(b)) && d.fs.Rename(d.getPath(b, ""), d.getPath(&shortened, "")) == nil {
			b.endTime = shortened.endTime
		}
		if !b.endTime.Before(shortened.endTime) {
			shortened.endTime = b.endTime.Add(time.Millisecond)
		}
	}
}

func (d *directory) wasWrittenBeforeOpen(b *bucket) bool {
	names, err := d.fs.List(d.getPath(b, ""))
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		info, err := d.fs.Stat(d.getPath(b, name))
		return err != nil || info.ModTime().After(d.openedWallTime)
	})
}
