package transport

import (
	"bufio"
	"encoding/binary"
	"io"
)

// Frame is one frame of WriteFrames. Its body is Prefix followed by Data.
type Frame struct {
	Kind         uint8
	Prefix, Data []byte
}

// WriteFrames writes frames on the calling goroutine, and retains none. It is for a Conn with a single sender, which calls no other
// sending method. Unless firstRecordBytes is 0, it limits the first TLS record, of which the peer can read no part before the end.
func (c *Conn) WriteFrames(frames []Frame, firstRecordBytes int) error {
	write := func() error {
		writer := writerPool.Get().(*bufio.Writer)
		writer.Reset(&splittingWriter{c.stream, firstRecordBytes})
		defer writerPool.Put(writer)
		defer writer.Reset(nil)
		for _, next := range frames {
			// A bufio.Writer keeps its first error for Flush.
			_, _ = writer.Write(binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), next.Kind), uint32(len(next.Prefix)+len(next.Data))))
			_, _ = writer.Write(next.Prefix)
			_, _ = writer.Write(next.Data)
		}
		return writer.Flush()
	}
	if err := c.batcher.batchWrites(write); err != nil {
		return c.closeWithError(err)
	}
	return nil
}

// splittingWriter divides its first write after firstBytes.
type splittingWriter struct {
	io.Writer
	firstBytes int
}

func (w *splittingWriter) Write(data []byte) (int, error) {
	firstBytes := w.firstBytes
	if w.firstBytes = 0; firstBytes == 0 || firstBytes >= len(data) {
		return w.Writer.Write(data)
	}
	if writtenBytes, err := w.Writer.Write(data[:firstBytes]); err != nil {
		return writtenBytes, err
	}
	writtenBytes, err := w.Writer.Write(data[firstBytes:])
	return firstBytes + writtenBytes, err
}
