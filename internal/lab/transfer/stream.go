// Package transfer measures the floor of a job's added latency: the time until three workers of three
// owners have hashed its input, with no seat, signature or placement in between.
//
// A sender picks the three workers to which it has the fewest bytes in flight. The input passes through
// them as a chain, over TLS connections that are already open, and each forwards a chunk before it hashes
// it. A connection carries one input at a time, so no input waits behind another.
//
//	request:  input size (4) | number of further workers (2) | their indexes (2 each, always two) | input
//	answer:   the SHA-256 of this worker, and then that of each further one
//
// With Options.AvoidsSlowWorkers, the senders also probe the workers. A request with ratingsMarker as its number of
// further workers then carries ratings in place of an input, and its answer has the same size and form.
package transfer

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	protocol      = "tallyport-lab-transfer/1"
	ratingsMarker = math.MaxUint16
	// chunkBytes is the unit of forwarding. socketBufferBytes also holds its TLS overhead and a header.
	chunkBytes        = 64 << 10
	socketBufferBytes = chunkBytes + 1<<10
)

type header struct {
	InputBytes  uint32
	NextCount   uint16
	NextWorkers [record.VoteQuorum - 1]uint16
}

// A stream holds a buffer only while it carries an input, since a fleet has thousands of idle streams.
var (
	readBuffers  = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, socketBufferBytes) }}
	writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketBufferBytes) }}
	chunks       = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
)

// redirectedSocket lets a buffer stand between TLS and the socket. Without one, each record of 16 KiB takes a system call.
type redirectedSocket struct {
	net.Conn
	reader io.Reader
	writer io.Writer
}

func (s *redirectedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *redirectedSocket) Write(data []byte) (int, error) { return s.writer.Write(data) }

// stream is one end of a connection. One goroutine uses it at a time, and none after an error.
type stream struct {
	secure *tls.Conn
	socket redirectedSocket
}

// newStream takes tls.Client or tls.Server.
func newStream(socket net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *stream {
	s := &stream{socket: redirectedSocket{socket, socket, socket}}
	s.secure = startTLS(&s.socket, config)
	return s
}

// close may be called by any goroutine.
func (s *stream) close() { _ = s.socket.Close() }

// writeChunk sends chunk in one system call, after first unless that is nil.
func (s *stream) writeChunk(first *header, chunk []byte) error {
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(s.socket.Conn)
	s.socket.writer = buffer
	defer func() {
		s.socket.writer = s.socket.Conn
		writeBuffers.Put(buffer)
	}()
	if first != nil {
		if err := binary.Write(s.secure, binary.BigEndian, first); err != nil {
			return err
		}
	}
	if _, err := s.secure.Write(chunk); err != nil {
		return err
	}
	return buffer.Flush()
}

// requestWriter sends an input in chunks, and its header with the first of them.
type requestWriter struct {
	stream       *stream
	unsentHeader *header
}

func (w *requestWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) || w.unsentHeader != nil {
		chunk := data[writtenBytes:min(len(data), writtenBytes+chunkBytes)]
		if err := w.stream.writeChunk(w.unsentHeader, chunk); err != nil {
			return writtenBytes, err
		}
		w.unsentHeader, writtenBytes = nil, writtenBytes+len(chunk)
	}
	return writtenBytes, nil
}

// sendRequest sends the input that writeInput writes, and returns the digests of the chain's workers.
func (s *stream) sendRequest(request header, writeInput func(io.Writer) error) ([]byte, error) {
	// An implicit handshake would stay in the write buffer.
	if err := s.secure.Handshake(); err != nil {
		return nil, err
	}
	writer := &requestWriter{s, &request}
	if err := writeInput(writer); err != nil {
		return nil, err
	}
	if _, err := writer.Write(nil); err != nil { // An empty input has not sent the header yet.
		return nil, err
	}
	answerBytes := (1 + int(request.NextCount)) * sha256.Size
	if request.NextCount == ratingsMarker {
		answerBytes = int(request.InputBytes)
	}
	answer := make([]byte, answerBytes)
	_, err := io.ReadFull(s.secure, answer)
	return answer, err
}

// writeBytes returns a writeInput for sendRequest.
func writeBytes(input []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(input)
		return err
	}
}

// copyInput reads an input into output. The read buffer is then empty, because the peer waits for the answer.
func (s *stream) copyInput(output io.Writer, inputBytes uint32) error {
	buffer, chunk := readBuffers.Get().(*bufio.Reader), chunks.Get().(*[chunkBytes]byte)
	buffer.Reset(s.socket.Conn)
	s.socket.reader = buffer
	defer func() {
		s.socket.reader = s.socket.Conn
		readBuffers.Put(buffer)
		chunks.Put(chunk)
	}()
	for inputBytes > 0 {
		data := chunk[:min(inputBytes, chunkBytes)]
		if _, err := io.ReadFull(s.secure, data); err != nil {
			return err
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
		inputBytes -= uint32(len(data))
	}
	return nil
}
