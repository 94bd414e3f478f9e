package query

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxParallelQueries bounds the descriptors of one FetchInput, and its copies of the input.
	maxParallelQueries = 8
	// maxMessageBytes bounds an answer that is not an input.
	maxMessageBytes = 8192
)

var errDisabled = errors.New("the worker has no kept_inputs")

// Client is a seat's end of the protocol.
type Client struct {
	Network transport.Network
	TLSKey  ed25519.PrivateKey
}

// Worker is one of the seat's own workers.
type Worker struct {
	Name     string
	Endpoint record.Endpoint
}

// sendQuery returns the body of kindFound, or an error for any other answer.
func (c Client) sendQuery(ctx context.Context, worker record.Endpoint, kind uint8, digest record.Digest, maxBytes int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	conn, err := transport.Dial(ctx, c.Network, worker.Address, Protocol, c.TLSKey, worker.TLSKey)
	if errors.Is(err, transport.ErrUnknownProtocol) {
		return nil, errDisabled
	} else if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := conn.Send(kind, digest[:]); err != nil {
		return nil, err
	}
	switch kind, body, err := conn.Receive(max(maxBytes, maxMessageBytes)); {
	case err != nil || kind == kindFound:
		return body, err
	case kind == kindAbsent:
		return nil, keptinput.ErrNotKept
	case kind == kindDisabled:
		return nil, errDisabled
	default:
		return nil, errors.New(string(body))
	}
}

// FetchEvents returns the steps that worker took in the job with requestDigest, or nil if it does not answer.
func (c Client) FetchEvents(ctx context.Context, worker record.Endpoint, requestDigest record.Digest) (events []jobtrace.Event) {
	if body, err := c.sendQuery(ctx, worker, kindEventsQuery, requestDigest, 0); err != nil || json.Unmarshal(body, &events) != nil {
		return nil
	}
	return events
}

// FetchInput returns the first intact copy among workers. Its error wraps keptinput.ErrNotKept only if
// each of them answered that it has none.
func (c Client) FetchInput(ctx context.Context, workers []Worker, digest record.Digest, inputBytes int) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxParallelQueries)
	var found atomic.Pointer[[]byte]
	var keeperCount, failureCount atomic.Int32
	for _, worker := range workers {
		group.Go(func() error {
			switch input, err := c.sendQuery(ctx, worker.Endpoint, kindInputQuery, digest, inputBytes); {
			case err == nil && sha256.Sum256(input) == digest:
				found.Store(&input)
				cancel()
			case err == nil || errors.Is(err, keptinput.ErrNotKept):
				keeperCount.Add(1)
			case !errors.Is(err, errDisabled):
				failureCount.Add(1)
				return fmt.Errorf("%s: %w", worker.Name, err)
			}
			return nil
		})
	}
	switch err := group.Wait(); {
	case found.Load() != nil:
		return *found.Load(), nil
	case err != nil:
		return nil, fmt.Errorf("%d of the owner's %d workers may have the input but did not answer, such as %w", failureCount.Load(), len(workers), err)
	case keeperCount.Load() == 0:
		return nil, fmt.Errorf("%w, because none of the owner's %d workers has kept_inputs in its configuration", keptinput.ErrNotKept, len(workers))
	}
	return nil, fmt.Errorf("%w, so it has expired, is corrupt or was never stored; %d of the owner's %d workers keep inputs", keptinput.ErrNotKept, keeperCount.Load(), len(workers))
}
