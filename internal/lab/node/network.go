package node

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faultnet"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker"
)

// configureNetwork puts the node's faults, and for a worker the byte counters, around the product's sockets.
func (p *process) configureNetwork() {
	sockets := seat.GetDefaultNetwork()
	if p.node.Role == localcluster.RoleWorker {
		counted := &countedNetwork{inner: worker.GetDefaultNetwork()}
		p.addMeter(history.CounterSentBytes, counted.sentBytes.Load)
		p.addMeter(history.CounterReceivedBytes, counted.receivedBytes.Load)
		sockets = counted
	}
	p.network = faultnet.New(sockets, p.schedule)
	for action := range p.network.GetCounts() {
		if p.schedule.Contains(action) {
			p.addMeter(counters.FaultPrefix+string(action), func() uint64 { return p.network.GetCounts()[action] })
		}
	}
}

// countedNetwork counts the TCP payload of all its connections.
type countedNetwork struct {
	inner                    transport.Network
	sentBytes, receivedBytes atomic.Uint64
}

func (n *countedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.countConn(n.inner.Dial(ctx, address))
}

func (n *countedNetwork) Listen(address string) (net.Listener, error) {
	return faultnet.ListenAndWrap(n.inner, address, n.countConn)
}

func (n *countedNetwork) countConn(socket net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &countedConn{socket, n}, nil
}

type countedConn struct {
	net.Conn
	network *countedNetwork
}

// NetConn implements transport.Wrapper.
func (c *countedConn) NetConn() net.Conn { return c.Conn }

func (c *countedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.network.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
}

func (c *countedConn) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.network.sentBytes.Add(uint64(byteCount))
	return byteCount, err
}
