package keptinput

import "time"

// logTimeSample is a reading of the log's wall time. It may be stale, so what it yields is a lower bound.
type logTimeSample struct {
	logTime time.Time
	// receivedAt has a monotonic reading.
	receivedAt time.Time
}

// convertToLogTime returns the log's wall time at the monotonic reading of instant, or zero without a sample.
func (d *directory) convertToLogTime(instant time.Time) time.Time {
	sample := d.logTimeSample.Load()
	if sample == nil {
		return time.Time{}
	}
	return sample.logTime.Add(instant.Sub(sample.receivedAt))
}

// readLogTime returns zero if the file of b is absent or corrupt.
func (d *directory) readLogTime(b *bucket) time.Time {
	text, _ := d.readFile(b, logTimeFileName)
	logTime, _ := time.Parse(time.RFC3339, string(text))
	return logTime
}

// recordLogTime dates the last input of b, if this process wrote it. The time only grows, in whole seconds.
func (d *directory) recordLogTime(b *bucket) {
	logTime := d.convertToLogTime(b.writtenAt)
	if !b.hasNewInput || !logTime.After(b.logTime) {
		return
	}
	logTime = logTime.UTC().Truncate(time.Second).Add(time.Second)
	// After an error, the next call tries again.
	if d.writeFile(b, logTimeFileName, logTime.AppendFormat(nil, time.RFC3339)) == nil {
		b.logTime = logTime
	}
}

// recordLogTimes corrects the buckets that were written without a sample, or with a stale one.
func (d *directory) recordLogTimes() {
	for _, b := range d.buckets {
		d.recordLogTime(b)
	}
}
