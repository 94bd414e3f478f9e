package transfer

import (
	"context"
	"crypto/tls"
	"io"
	"sync"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// pool holds one process's idle streams to one worker.
type pool struct {
	worker  localcluster.Node
	network transport.Network
	key     record.PublicKey
	config  *tls.Config
	// isConnected is set by the first warm stream, and connectError by each attempt that fails.
	isConnected  atomic.Bool
	connectError atomic.Pointer[error]

	mutex sync.Mutex
	// idle is a stack, so that the streams with the warmest congestion windows are used first. It is guarded by mutex.
	idle []*stream
}

// newPools returns an empty pool for each worker of layout.
func newPools(layout *localcluster.Layout, network transport.Network) (pools []*pool, err error) {
	for _, worker := range layout.ListWorkers() {
		workerConfig, err := config.LoadWorker(layout.GetConfigPath(worker))
		if err != nil {
			return nil, err
		}
		key := record.GetPublicKey(workerConfig.Key)
		tlsConfig := transport.NewClientTLSConfig(nil, key)
		tlsConfig.NextProtos = []string{protocol}
		pools = append(pools, &pool{worker: worker, network: network, key: key, config: tlsConfig})
	}
	return pools, nil
}

// dialStream returns a stream that closes when ctx ends. Its first request makes the handshake.
func (p *pool) dialStream(ctx context.Context) (*stream, error) {
	socket, err := p.network.Dial(ctx, p.worker.Address)
	if err != nil {
		return nil, err
	}
	s := newStream(socket, tls.Client, p.config)
	context.AfterFunc(ctx, s.close)
	return s, nil
}

// takeStream dials if no stream is idle. Waiting for one could deadlock chains that form a cycle.
func (p *pool) takeStream(ctx context.Context) (*stream, error) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		return p.dialStream(ctx)
	}
	defer p.mutex.Unlock()
	s := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return s, nil
}

// sendRequest is stream.sendRequest on an idle stream. ctx must last as long as the pool.
func (p *pool) sendRequest(ctx context.Context, request header, writeInput func(io.Writer) error) ([]byte, error) {
	s, err := p.takeStream(ctx)
	if err != nil {
		return nil, err
	}
	return p.useStream(s, request, writeInput)
}

// useStream sends a request on s, and then makes s idle or closes it.
func (p *pool) useStream(s *stream, request header, writeInput func(io.Writer) error) ([]byte, error) {
	digests, err := s.sendRequest(request, writeInput)
	if err != nil {
		s.close()
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, s)
	return digests, nil
}
