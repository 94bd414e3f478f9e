package seatlink

import (
	"sync"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

const (
	// ProbeProtocol is the ALPN name of a worker's second connection to its seat, on which it echoes each probe.
	// On the first, a probe of a full link would delay tasks and heartbeats by hundreds of milliseconds.
	ProbeProtocol = "tallyport-probe/1"
	// probeBytes takes 2 ms on a gigabit link and 20 ms at 100 Mbit/s, which scheduling noise does not hide.
	probeBytes = 256 << 10
	probeKind  = 1
)

var (
	probePadding    [probeBytes]byte
	probeBufferPool = sync.Pool{New: func() any { return new([probeBytes]byte) }}
)

// SendProbe queues a probe without blocking. If it cannot, it closes conn.
func SendProbe(conn *transport.Conn) {
	if conn.Send(probeKind, probePadding[:]) != nil {
		_ = conn.Close()
	}
}

// ReceiveProbes calls handleProbe after each probe, until conn closes.
func ReceiveProbes(conn *transport.Conn, handleProbe func()) {
	for {
		_, bodyBytes, err := conn.ReceiveHeader(probeBytes)
		if err != nil {
			return
		}
		buffer := probeBufferPool.Get().(*[probeBytes]byte)
		err = conn.ReceiveBody(buffer[:bodyBytes])
		if probeBufferPool.Put(buffer); err != nil {
			return
		}
		handleProbe()
	}
}
