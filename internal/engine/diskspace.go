package engine

import (
	"sync/atomic"
	"time"
)

const (
	// minFreeBytes is the space that peers' undelivered payloads must leave. It holds the WAL of a running log.
	minFreeBytes = 1 << 30
	// The free space is read after each diskCheckBytes of output, and each diskCheckInterval while it is low.
	diskCheckBytes    = 16 << 20
	diskCheckInterval = time.Second
)

// diskSpace follows the free space of the WAL's file system.
type diskSpace struct {
	isLow atomic.Bool
	// Only the writer uses the other fields.
	uncheckedBytes int64
	checkTime      time.Time
}

func (d *diskSpace) addWrite(config *Config, byteCount int64) {
	if d.uncheckedBytes += byteCount; d.uncheckedBytes < diskCheckBytes && (!d.isLow.Load() || time.Since(d.checkTime) < diskCheckInterval) {
		return
	}
	d.uncheckedBytes, d.checkTime = 0, time.Now()
	usage, err := config.FS.GetDiskUsage(config.Directory)
	if isLow := err == nil && usage.AvailBytes < minFreeBytes; !d.isLow.Swap(isLow) && isLow {
		config.Logger.Warn("the disk of the WAL is nearly full; free some space", "directory", config.Directory, "free_bytes", usage.AvailBytes)
	}
}
