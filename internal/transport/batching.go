package transport

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

const (
	// minBatchedBytes is the size from which frames span enough TLS records to be worth a buffer.
	minBatchedBytes = 32 << 10
	// batchBufferBytes holds 8 full TLS records, and the frame headers between them.
	batchBufferBytes = 129 << 10
)

var (
	socketReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, batchBufferBytes) }}
	socketWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchBufferBytes) }}
)

// batchingSocket lies beneath TLS, which would otherwise make a system call for each record of 16 KiB.
// It holds a buffer only during a large frame, since a server has thousands of idle connections.
type batchingSocket struct {
	net.Conn
	// records, readsAhead and reader belong to the receiving goroutine. reader is nil unless it holds bytes.
	records    recordReader
	readsAhead bool
	reader     *bufio.Reader

	// writeMutex is needed because TLS also writes from Read, for alerts and key updates.
	writeMutex sync.Mutex
	writer     *bufio.Writer // Nil outside batchWrites. Guarded by writeMutex.
}

func newBatchingSocket(socket net.Conn) *batchingSocket {
	return &batchingSocket{Conn: socket, records: newRecordReader(socket)}
}

// getSocket returns the socket that stream was created over.
func getSocket(stream *tls.Conn) net.Conn { return stream.NetConn().(*batchingSocket).Conn }

func (s *batchingSocket) Read(buffer []byte) (int, error) {
	if s.reader == nil {
		if !s.readsAhead {
			return s.records.Read(buffer)
		}
		s.reader = socketReaderPool.Get().(*bufio.Reader)
		s.reader.Reset(&s.records)
	}
	byteCount, err := s.reader.Read(buffer)
	if s.reader.Buffered() == 0 {
		s.reader.Reset(nil)
		socketReaderPool.Put(s.reader)
		s.reader = nil
	}
	return byteCount, err
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

// batchWrites calls write, and joins the records that it produces into few system calls.
func (s *batchingSocket) batchWrites(write func() error) error {
	writer := socketWriterPool.Get().(*bufio.Writer)
	writer.Reset(s.Conn)
	defer socketWriterPool.Put(writer)
	defer writer.Reset(nil)
	s.writeMutex.Lock()
	s.writer = writer
	s.writeMutex.Unlock()

	err := write()

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writer = nil; err != nil {
		return err
	}
	return writer.Flush()
}
