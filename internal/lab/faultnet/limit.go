package faultnet

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	// Connections share a limited link in segments of segmentDuration, but of at least one packet.
	segmentDuration = time.Millisecond
	minSegmentBytes = 1448
	maxSegmentBytes = 1 << 20
	// maxCatchUp is the unused link time that later bytes may use, to make up for late timers.
	maxCatchUp = 2 * time.Millisecond
)

// linkLimit is the lowest active limit_link. Its zero value is no limit.
type linkLimit struct {
	bytesPerSecond float64
	remainingTime  time.Duration
}

func (n *Network) getLinkLimit() (lowest linkLimit) {
	for fault, remainingTime := range n.schedule.ListActive(faults.LimitLink) {
		if rate := fault.MbitPerSecond * 1e6 / 8; lowest.bytesPerSecond == 0 || rate < lowest.bytesPerSecond {
			lowest = linkLimit{rate, remainingTime}
		}
	}
	return lowest
}

// cutSegment returns the start of data that one connection may move at once.
func (l linkLimit) cutSegment(data []byte) []byte {
	if l.bytesPerSecond == 0 {
		return data
	}
	segmentBytes := min(max(l.bytesPerSecond*segmentDuration.Seconds(), minSegmentBytes), maxSegmentBytes)
	return data[:min(len(data), int(segmentBytes))]
}

// pacer is one direction of a process's link, which serves segments in their order of arrival.
type pacer struct {
	mutex sync.Mutex
	// idleTime is when the link has moved all reserved bytes at bytesPerSecond. Both are guarded by mutex.
	idleTime       time.Time
	bytesPerSecond float64
}

// reserveBytes returns the time until the link has moved byteCount further bytes.
func (p *pacer) reserveBytes(byteCount int, bytesPerSecond float64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if earliest := time.Now().Add(-maxCatchUp); p.idleTime.Before(earliest) || p.bytesPerSecond != bytesPerSecond {
		p.idleTime, p.bytesPerSecond = earliest, bytesPerSecond
	}
	p.idleTime = p.idleTime.Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))
	return time.Until(p.idleTime)
}

// limitedConn paces a socket, and copies nothing. The socket's buffers stand for the link's queue.
type limitedConn struct {
	net.Conn
	network *Network
	ctx     context.Context // Ends at Close.
	cancel  context.CancelFunc
}

func newLimitedConn(inner net.Conn, network *Network) *limitedConn {
	c := &limitedConn{Conn: inner, network: network}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// waitForLink returns when direction has moved byteCount bytes, the limit has ended, or c is closed.
func (c *limitedConn) waitForLink(direction *pacer, byteCount int) {
	limit := c.network.getLinkLimit()
	if limit.bytesPerSecond == 0 || byteCount == 0 {
		return
	}
	if delay := direction.reserveBytes(byteCount, limit.bytesPerSecond); delay > 0 {
		c.network.limitedCount.Add(1)
		precisetimer.SleepUnlessCanceled(c.ctx, min(delay, limit.remainingTime))
	}
}

func (c *limitedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(c.network.getLinkLimit().cutSegment(buffer))
	c.waitForLink(&c.network.receivePacer, byteCount)
	return byteCount, err
}

func (c *limitedConn) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		segment := c.network.getLinkLimit().cutSegment(data[writtenBytes:])
		c.waitForLink(&c.network.sendPacer, len(segment))
		var byteCount int
		byteCount, err = c.Conn.Write(segment)
		writtenBytes += byteCount
	}
	return writtenBytes, err
}

func (c *limitedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
