package dispatch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file stores the pending ends that have needed a worker, since a restarted seat publishes no commit of its ledger again.
// The stored file exists only while there are such ends, and no job waits for it.

const (
	endFileName    = "pending-ends"
	endFileVersion = 1
	// endFilePauseFactor times the duration of a write is the pause after it, which leaves the disk to the WAL.
	endFilePauseFactor = 10
)

type endFile struct {
	changed chan struct{}
	// mutex orders the writes, and guards mayExist. It precedes Dispatcher.mutex.
	mutex    sync.Mutex
	mayExist bool
	errorLog rate.Sometimes
}

func (f *endFile) notifyChange() {
	select {
	case f.changed <- struct{}{}:
	default:
	}
}

// storedEnds is the content of the file.
type storedEnds []pendingEnd

// Code lists the fields.
func (s *storedEnds) Code(c *codec.Codec) {
	version := uint8(endFileVersion)
	codec.Enum(c, "version", &version, endFileVersion, endFileVersion)
	codec.List(c, "ends", (*[]pendingEnd)(s), seatlink.MaxRepeatedEnds, func(end *pendingEnd, c *codec.Codec) {
		endedAtMs := end.endedAt.UnixMilli()
		if c.Int64(&endedAtMs); c.Decoding() {
			end.Job, end.endedAt = new(scheduler.Job), time.UnixMilli(endedAtMs)
		}
		codec.Pointer(c, "request", &end.Request, (*record.Request).Code)
		end.RequestDigest.Code(c)
		codec.Pointer(c, "relay", &end.Relay, (*record.Endpoint).Code)
		codec.List(c, "replicas", &end.Replicas, math.MaxUint16, (*record.Endpoint).Code)
	})
}

func (d *Dispatcher) getEndFilePath() string {
	return d.config.FS.PathJoin(d.config.DataDirectory, endFileName)
}

func (d *Dispatcher) readEndFile() (ends storedEnds, err error) {
	file, err := d.config.FS.Open(d.getEndFilePath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err == nil {
		err = codec.Decode(content, &ends)
	}
	return ends, err
}

// loadPendingEnds skips a file that it cannot read, since the log does not depend on it.
func (d *Dispatcher) loadPendingEnds() {
	if d.config.FS == nil {
		return
	}
	ends, err := d.readEndFile()
	if errors.Is(err, os.ErrNotExist) {
		return
	} else if err != nil {
		ends = nil
		d.config.Logger.Warn("cannot read the pending ends, so their inputs are not kept", "path", d.getEndFilePath(), "error", err)
	}
	for _, end := range ends {
		end.endedAt = time.Now().Add(-max(time.Since(end.endedAt), 0)) // The wall clock may have stepped back.
		end.isStored = true
		d.pendingEnds = append(d.pendingEnds, &end)
	}
	d.endFile.mayExist = true
	d.endFile.notifyChange()
}

func (d *Dispatcher) maintainEndFile(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.endFile.changed:
		}
		startTime := time.Now()
		d.StorePendingEnds()
		precisetimer.SleepUnlessCanceled(ctx, max(endFilePauseFactor*time.Since(startTime), monitorInterval))
	}
}

// StorePendingEnds writes the ends that have needed a worker. Run does so after each change. Call it after the last Publish.
func (d *Dispatcher) StorePendingEnds() {
	if d.config.FS == nil {
		return
	}
	d.endFile.mutex.Lock()
	defer d.endFile.mutex.Unlock()
	var err error
	if ends := d.listStoredEnds(); len(ends) > 0 {
		d.endFile.mayExist = true
		err = durable.ReplaceFile(d.config.FS, d.getEndFilePath(), bytes.NewReader(codec.Append(nil, &ends)))
	} else if d.endFile.mayExist {
		d.endFile.mayExist = false
		err = d.config.FS.Remove(d.getEndFilePath())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		d.endFile.errorLog.Do(func() {
			d.config.Logger.Warn("cannot store the pending ends", "path", d.getEndFilePath(), "error", err)
		})
	}
}

func (d *Dispatcher) listStoredEnds() (ends storedEnds) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, end := range d.pendingEnds {
		if end.isStored && !end.isExpired() {
			ends = append(ends, *end)
		}
	}
	return ends
}
