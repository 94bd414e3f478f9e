package upload

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// DefaultStallTimeout is the default of ClientOptions.StallTimeout.
	DefaultStallTimeout = time.Second
	// MaxTimePerByte is that of the slowest supported uplink, 128 kbit/s.
	MaxTimePerByte = time.Second / 16_000
)

// ClientOptions configures a Client. The zero value is valid.
type ClientOptions struct {
	// Network defaults to transport.TCP.
	Network transport.Network
	// StallTimeout is how long a worker may be silent before its transfers fail. A worker reports
	// progress 4 times a second however slow the uplink, except on an inline input, whose time on the
	// slowest uplink is added. So are two of the Network's round trips.
	StallTimeout time.Duration
}

// Client uploads inputs over shared, persistent connections. It is safe for concurrent use, by any
// number of devices.
type Client struct{ pool *pool }

// NewClient returns a Client without connections. The caller must Close it.
func NewClient(options ClientOptions) *Client { return &Client{pool: newPool(options)} }

// Close fails the open transfers with ErrClosed and closes every connection.
func (c *Client) Close() { c.pool.close() }

// Request describes one upload.
type Request struct {
	// Worker must come from a proven assignment or extension, or from the seat of the device's owner.
	Worker        record.Endpoint
	RequestDigest record.Digest
	// Input must never be modified afterwards: a write may outlast a failed or canceled transfer.
	Input []byte
	// DeviceKey signs the upload of an input above MaxInlineBytes, under Consortium. If it is nil,
	// the relay does not stream the input, and other anonymous senders can displace the upload.
	DeviceKey  ed25519.PrivateKey
	Consortium record.ConsortiumID
	// NoForward stops a relay from forwarding, for a device that uploads to every replica itself.
	NoForward bool
	// Mode is StartOnAccept or StartAtOffset.
	Mode StartMode
	// Progress, if not nil, gets the number of bytes that the worker has received. It must not block.
	Progress func(receivedBytes int)
}

// Start begins an upload. It calls done once, on another goroutine, unless Transfer.Cancel comes
// first. A nil error means that the worker holds the verified input. done must not block.
func (c *Client) Start(request Request, done func(error)) *Transfer {
	return c.pool.getSession(&request.Worker, len(request.Input) > MaxInlineBytes).startUpload(request, done)
}

func (s *session) startUpload(request Request, done func(error)) *Transfer {
	transfer := &Transfer{inputBytes: len(request.Input), progress: request.Progress, done: done}
	header := inputHeader{requestDigest: request.RequestDigest, noForward: request.NoForward}
	if len(request.Input) <= MaxInlineBytes {
		s.startTransfer(transfer, kindInline, encodeInline(header, request.Input))
		return transfer
	}
	offer := offerMessage{inputHeader: header}
	if request.DeviceKey != nil {
		authorization := Authorization{RequestDigest: request.RequestDigest, WorkerKey: request.Worker.TLSKey}
		offer.authorization = request.Consortium.Sign(request.DeviceKey, &authorization)
	}
	transfer.buffer = WrapBuffer(request.Input)
	s.startStream(transfer, streamMessage{offerMessage: offer, mode: request.Mode})
	return transfer
}

// Upload is Start, and waits for the result or the end of ctx.
func (c *Client) Upload(ctx context.Context, request Request) error {
	result := make(chan error, 1)
	transfer := c.Start(request, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		transfer.Cancel()
		return ctx.Err()
	}
}
