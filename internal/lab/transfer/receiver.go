package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// A receiver opens about receiverStreamCount streams in all, and 1 to maxStreamsPerPeer to each worker of another owner.
const (
	receiverStreamCount = 160
	maxStreamsPerPeer   = 8
)

const acceptRetryDelay = 100 * time.Millisecond

type receiver struct {
	pools []*pool
	// index is this worker's in pools.
	index   int
	ratings *ratings
	logger  *slog.Logger
	// warmedUp is closed once pools has its streams.
	warmedUp chan struct{}
}

// RunReceiver takes the place of worker, with its address and key, until ctx ends.
func RunReceiver(ctx context.Context, layout *localcluster.Layout, worker *config.Worker, network transport.Network, logger *slog.Logger) error {
	listener, err := network.Listen(worker.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	logger.Info("listening", "address", listener.Addr().String())
	pools, err := newPools(layout, network)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	r := &receiver{pools: pools, ratings: newRatings(len(pools)), logger: logger, warmedUp: make(chan struct{})}
	r.index = slices.IndexFunc(pools, func(p *pool) bool { return p.key == record.GetPublicKey(worker.Key) })
	group.Go(func() { r.connectToPeers(ctx, &group, worker.Owner) })
	// These are the product's TLS settings, less the check of a peer: clients are anonymous.
	tlsConfig := transport.NewClientTLSConfig(worker.Key, record.PublicKey{})
	tlsConfig.VerifyConnection, tlsConfig.NextProtos = nil, []string{protocol}
	for {
		socket, err := listener.Accept()
		if err == nil {
			group.Go(func() { r.serveSocket(ctx, socket, tlsConfig) })
		} else if !precisetimer.SleepUnlessCanceled(ctx, acceptRetryDelay) {
			return nil
		} else {
			logger.Warn("cannot accept a connection; retrying", "error", err)
		}
	}
}

func (r *receiver) connectToPeers(ctx context.Context, group *sync.WaitGroup, owner record.Owner) {
	defer close(r.warmedUp)
	peers := slices.DeleteFunc(slices.Clone(r.pools), func(p *pool) bool { return p.worker.Owner == owner })
	w := &warmUp{pools: peers, streamCount: min(max(receiverStreamCount/len(r.pools), 1), maxStreamsPerPeer), settleTime: defaultSettleTime}
	err := w.run(ctx, group)
	r.logger.Info("the warm-up has ended", "peers", len(peers), "unreachable", listFailures(peers), "error", err)
}

// exchangeRatings takes a sender's report on this worker.
func (r *receiver) exchangeRatings(s *stream, messageBytes uint32) error {
	if expected := r.ratings.getMessageBytes(); int(messageBytes) != expected {
		return fmt.Errorf("the ratings have %d bytes, expected %d", messageBytes, expected)
	}
	var message bytes.Buffer
	if err := s.copyInput(&message, messageBytes); err != nil {
		return err
	}
	r.ratings.addReport(r.index, r.ratings.mergeMessage(message.Bytes()))
	_, err := s.secure.Write(r.ratings.encodeMessage(0))
	return err
}

// serveSocket closes socket after an error, which the sender of the input then reports.
func (r *receiver) serveSocket(ctx context.Context, socket net.Conn, tlsConfig *tls.Config) {
	s := newStream(socket, tls.Server, tlsConfig)
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	for {
		var request header
		if binary.Read(s.secure, binary.BigEndian, &request) != nil || r.serveRequest(ctx, s, request) != nil {
			return
		}
	}
}

// serveRequest answers an empty input only after the warm-up, so that a sender can wait for that.
func (r *receiver) serveRequest(ctx context.Context, s *stream, request header) (err error) {
	if request.InputBytes == 0 {
		<-r.warmedUp
	}
	hash := sha256.New()
	var furtherDigests []byte
	switch {
	case request.NextCount == ratingsMarker:
		return r.exchangeRatings(s, request.InputBytes)
	case request.NextCount == 0:
		err = s.copyInput(hash, request.InputBytes)
	case int(request.NextCount) > len(request.NextWorkers) || int(request.NextWorkers[0]) >= len(r.pools):
		err = fmt.Errorf("chain is %+v, expected at most %d of %d workers", request, len(request.NextWorkers), len(r.pools))
	default:
		forwarded := header{InputBytes: request.InputBytes, NextCount: request.NextCount - 1}
		copy(forwarded.NextWorkers[:], request.NextWorkers[1:])
		furtherDigests, err = r.pools[request.NextWorkers[0]].sendRequest(ctx, forwarded, func(next io.Writer) error {
			return s.copyInput(io.MultiWriter(next, hash), request.InputBytes)
		})
	}
	if err != nil {
		return err
	}
	_, err = s.secure.Write(append(hash.Sum(nil), furtherDigests...))
	return err
}
