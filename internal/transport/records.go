package transport

import (
	"encoding/binary"
	"net"
	"syscall"
)

const (
	// A TLS record's header ends with the length of its body, in 2 bytes.
	recordHeaderBytes  = 5
	recordLengthOffset = 3
	// maxRecordBodyBytes is the limit of TLS 1.3.
	maxRecordBodyBytes = 16<<10 + 256
	// applicationDataType is the first byte of every encrypted record.
	applicationDataType = 23
)

// recordReader reads a socket for TLS, and keeps its SO_RCVLOWAT at the bytes that the current record lacks. TLS
// can use no part of a record, and without that mark each of its 12 packets from a slow link wakes the process.
type recordReader struct {
	socket net.Conn
	// descriptor is nil unless the socket is a TCP connection or a Wrapper of one.
	descriptor syscall.RawConn

	header           [recordHeaderBytes]byte
	headerBytes      int // The filled part of header.
	missingBodyBytes int
	lowWaterMark     int // The socket's SO_RCVLOWAT.
	handshake        handshakeMeter
}

// Wrapper is a net.Conn whose Read is one Read of NetConn. A Network's wrappers should implement it.
type Wrapper interface{ NetConn() net.Conn }

func newRecordReader(socket net.Conn) recordReader {
	return recordReader{socket: socket, descriptor: findDescriptor(socket), lowWaterMark: 1}
}

func findDescriptor(socket net.Conn) syscall.RawConn {
	switch conn := socket.(type) {
	case *net.TCPConn:
		descriptor, _ := conn.SyscallConn() // It is nil after an error.
		return descriptor
	case Wrapper:
		return findDescriptor(conn.NetConn())
	default:
		return nil
	}
}

func (r *recordReader) Read(buffer []byte) (int, error) {
	lease, _ := r.socket.(*Lease)
	if growthBytes := r.handshake.measureGrowth(); growthBytes > 0 {
		lease.AddHeldBytes(growthBytes)
	}
	// The limiter must see each byte of an anonymous connection when it arrives.
	if r.descriptor != nil && !lease.IsAnonymous() {
		if mark := min(max(r.missingBodyBytes, 1), maxRecordBodyBytes); mark != r.lowWaterMark {
			r.lowWaterMark = mark
			setLowWaterMark(r.descriptor, mark)
		}
	}
	byteCount, err := r.socket.Read(buffer)
	r.trackRecords(buffer[:byteCount])
	return byteCount, err
}

func (r *recordReader) getBodyBytes() int {
	return int(binary.BigEndian.Uint16(r.header[recordLengthOffset:]))
}

// getContentBytes returns the size of the current record's content and padding.
func (r *recordReader) getContentBytes() int {
	if r.header[0] != applicationDataType {
		return r.getBodyBytes() // A hello is not encrypted.
	}
	return max(r.getBodyBytes()-recordOverheadBytes, 0)
}

func (r *recordReader) trackRecords(received []byte) {
	for len(received) > 0 {
		byteCount := min(len(received), r.missingBodyBytes)
		if r.missingBodyBytes -= byteCount; byteCount == 0 {
			byteCount = copy(r.header[r.headerBytes:], received)
			r.headerBytes += byteCount
		} else if r.missingBodyBytes == 0 {
			r.handshake.contentBytes += r.getContentBytes()
		}
		if r.headerBytes == recordHeaderBytes {
			r.headerBytes, r.missingBodyBytes = 0, r.getBodyBytes()
		}
		received = received[byteCount:]
	}
}
