package transfer

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// warmUpInputBytes opens a new connection's windows.
	warmUpInputBytes     = 128 << 10
	maxConcurrentWarmUps = 16
	warmUpRetryDelay     = 100 * time.Millisecond
)

var warmUpInput [warmUpInputBytes]byte

// pool holds one process's idle streams to one worker.
type pool struct {
	worker  localcluster.Node
	network transport.Network
	config  *tls.Config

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
		tlsConfig := transport.NewClientTLSConfig(nil, record.GetPublicKey(workerConfig.Key))
		tlsConfig.NextProtos = []string{protocol}
		pools = append(pools, &pool{worker: worker, network: network, config: tlsConfig})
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

// addWarmStream retries until ctx ends, since the worker may still be starting.
func (p *pool) addWarmStream(ctx context.Context) error {
	for {
		s, err := p.dialStream(ctx)
		if err == nil {
			_, err = p.useStream(s, header{InputBytes: warmUpInputBytes}, func(output io.Writer) error {
				_, err := output.Write(warmUpInput[:])
				return err
			})
		}
		if err == nil {
			return nil
		}
		if !precisetimer.SleepUnlessCanceled(ctx, warmUpRetryDelay) {
			return fmt.Errorf("connecting to %s: %w", p.worker.GetName(), err)
		}
	}
}

// warmUpPools adds streamCount streams to each pool.
func warmUpPools(ctx context.Context, pools []*pool, streamCount int) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentWarmUps)
	for range streamCount {
		for _, p := range pools {
			group.Go(func() error { return p.addWarmStream(ctx) })
		}
	}
	return group.Wait()
}
