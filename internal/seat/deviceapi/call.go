package deviceapi

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

const (
	// unaryTimeout bounds a whole unary call, from its request body to its last response byte, or else each chunk of a download.
	unaryTimeout = 2 * maxWait
	// envelopePrefixBytes are the flags and the length before each message of a gRPC or Connect stream.
	envelopePrefixBytes = 5
	// bodyChunkBytes is how far the memory of a unary request is ahead of its received bytes.
	bodyChunkBytes = 1 << 10
	// requestCopyCount covers a request's bytes and their decoded form.
	requestCopyCount = 2
)

// call is the HTTP exchange behind an RPC, and the request body and response writer that Connect sees. It
// charges the connection for the bytes of both. Connect reads only messages that are complete, because it
// would wait for the others with a pooled buffer of up to 8 MiB.
type call struct {
	http.ResponseWriter
	request *http.Request
	lease   *transport.Lease
	// isExchanging is true during Exchange, whose session charges its own writes.
	isExchanging bool
	// isAuthorized is nil unless the response is a download. It reports whether the caller's key is still current.
	isAuthorized func() bool
	// buffered holds the request bytes that Connect has yet to read. readError follows them.
	buffered                     net.Buffers
	readError                    error
	bufferedBytes, responseBytes int
}

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	current := &call{ResponseWriter: writer, request: request, lease: transport.GetLease(request.Context())}
	defer current.setResponseBytes(0)
	defer current.releaseBuffer()
	current.setDeadline(time.Now().Add(unaryTimeout))
	if request.URL.Path != devicev1connect.DeviceServiceExchangeProcedure {
		current.bufferBody()
	}
	inner := request.WithContext(context.WithValue(request.Context(), callKey{}, current))
	inner.Body = io.NopCloser(current)
	s.mux.ServeHTTP(current, inner)
}

// setDeadline bounds the reads and writes of the call, also those in progress.
func (c *call) setDeadline(deadline time.Time) {
	controller := http.NewResponseController(c.ResponseWriter)
	// Both fail only if the connection is already closed.
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)
}

// setExchanging leaves the timeouts to the stream's watchdog, or else bounds the end of the response.
func (c *call) setExchanging(isExchanging bool) {
	if c.isExchanging = isExchanging; isExchanging {
		c.setDeadline(time.Time{})
	} else {
		c.setDeadline(time.Now().Add(writeTimeout))
	}
}

// bufferBody reads the request of a call with one message, or enough of it to show that it is too large.
func (c *call) bufferBody() {
	for c.readError == nil && c.bufferedBytes <= envelopePrefixBytes+maxRequestBytes {
		chunk, chunkBytes := make([]byte, bodyChunkBytes), 0
		for chunkBytes < len(chunk) && c.readError == nil {
			var byteCount int
			byteCount, c.readError = c.request.Body.Read(chunk[chunkBytes:])
			chunkBytes += byteCount
		}
		c.addToBuffer(chunk[:chunkBytes])
	}
	c.discardBody()
}

// bufferEnvelope reads the next message of a stream, or only the prefix of one that is too large.
func (c *call) bufferEnvelope() {
	prefix := make([]byte, envelopePrefixBytes)
	if _, c.readError = io.ReadFull(c.request.Body, prefix); c.readError != nil {
		return
	}
	c.addToBuffer(prefix)
	if declaredBytes := binary.BigEndian.Uint32(prefix[1:]); declaredBytes <= maxRequestBytes {
		var message []byte
		message, c.readError = c.lease.ReadMessage(int(declaredBytes), func(buffer []byte) error {
			_, err := io.ReadFull(c.request.Body, buffer)
			return err
		})
		if c.readError == nil {
			c.addToBuffer(message)
		}
	}
}

func (c *call) addToBuffer(data []byte) {
	c.buffered, c.bufferedBytes = append(c.buffered, data), c.bufferedBytes+len(data)
	c.lease.AddHeldBytes(requestCopyCount * len(data))
}

func (c *call) releaseBuffer() {
	c.lease.AddHeldBytes(-requestCopyCount * c.bufferedBytes)
	c.buffered, c.bufferedBytes = nil, 0
}

// discardBody frees what HTTP/2 has buffered of the request, and makes it drop the rest.
func (c *call) discardBody() {
	if c.request.ProtoMajor == 2 {
		_ = c.request.Body.Close()
	}
}

func (c *call) Read(buffer []byte) (int, error) {
	byteCount, err := c.buffered.Read(buffer)
	if errors.Is(err, io.EOF) && c.readError != nil {
		err = c.readError
	}
	return byteCount, err
}

// Write keeps the charge for data until the next write, since a flush may wait for the client too.
func (c *call) Write(data []byte) (int, error) {
	if !c.isExchanging {
		c.discardBody()
		c.setResponseBytes(cap(data) + len(data)) // The message is live beside its encoding.
	}
	if c.isAuthorized != nil {
		return c.writeChunks(data)
	}
	return c.ResponseWriter.Write(data)
}

// writeFile sends a download that Connect does not encode.
func (c *call) writeFile(file []byte) {
	c.discardBody()
	c.setResponseBytes(cap(file))
	_, _ = c.writeChunks(file) // The client is gone if this fails.
}

// writeChunks sends a download of any size. It renews the deadline for each chunk, so only a stalled client times out.
func (c *call) writeChunks(data []byte) (sentBytes int, _ error) {
	if len(data) > inputChunkBytes {
		c.lease.LimitUnsentBytes(inputChunkBytes / 2) // As in GetInput.
	}
	for chunk := range slices.Chunk(data, inputChunkBytes) {
		if sentBytes > 0 && c.isAuthorized != nil && !c.isAuthorized() {
			panic(http.ErrAbortHandler) // A return would end the truncated body like a complete one.
		}
		c.setChunkTimeout(len(chunk), unaryTimeout)
		byteCount, err := c.ResponseWriter.Write(chunk)
		if sentBytes += byteCount; err != nil {
			return sentBytes, err
		}
	}
	return sentBytes, nil
}

// setChunkTimeout precedes the write of chunkBytes of a download. Once they are in the client's receive
// buffer, it has unaryTimeout for each inputChunkBytes to read them.
func (c *call) setChunkTimeout(chunkBytes int, timeout time.Duration) {
	c.setDeadline(time.Now().Add(timeout))
	c.lease.ExtendTimeouts(timeout, time.Duration(chunkBytes)*unaryTimeout/inputChunkBytes)
}

func (c *call) setResponseBytes(responseBytes int) {
	c.lease.AddHeldBytes(responseBytes - c.responseBytes)
	c.responseBytes = responseBytes
}

// Flush implements http.Flusher.
func (c *call) Flush() {
	_ = http.NewResponseController(c.ResponseWriter).Flush() // The next write reports a closed stream.
}
