package client

import (
	"crypto/sha256"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// unknownAge is the age of a job that was queued before a reboot, on another machine or by an earlier release.
const unknownAge time.Duration = math.MaxInt64 / 2

// queueTime is when a job entered a directory, by a clock that nobody can set. The zero value is unknown.
type queueTime struct {
	bootDigest record.Digest
	uptimeMs   uint64
	// unixMs can only raise the age. It covers a virtual machine whose uptime was restored with its memory.
	unixMs uint64
}

// Code lists the stored fields.
func (t *queueTime) Code(c *codec.Codec) {
	t.bootDigest.Code(c)
	c.SafeInteger("uptime", &t.uptimeMs)
	c.SafeInteger("queue time", &t.unixMs)
}

var getBootID = sync.OnceValues(readBootID)

// readQueueTime returns the present time. Tests replace it, since testing/synctest has no uptime.
var readQueueTime = func() queueTime {
	var uptime unix.Timespec
	bootID, err := getBootID()
	if err != nil || unix.ClockGettime(uptimeClock, &uptime) != nil {
		return queueTime{}
	}
	return queueTime{sha256.Sum256(bootID), uint64(uptime.Nano() / 1e6), uint64(max(time.Now().UnixMilli(), 0))}
}

// getAge returns the time from t to now, or unknownAge.
func (t *queueTime) getAge(now queueTime) time.Duration {
	if *t == (queueTime{}) || t.bootDigest != now.bootDigest || t.uptimeMs > now.uptimeMs {
		return unknownAge
	}
	return time.Duration(min(max(int64(now.uptimeMs-t.uptimeMs), int64(now.unixMs-t.unixMs)), unknownAge.Milliseconds())) * time.Millisecond
}
