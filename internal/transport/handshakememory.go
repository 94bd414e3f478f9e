package transport

import "crypto/tls"

const (
	// recordOverheadBytes are the content type and the authentication tag in the body of a TLS 1.3 record.
	recordOverheadBytes = 17
	// ordinaryHandshakeBytes is the part of a client's handshake that unitBytes covers.
	ordinaryHandshakeBytes = 4 << 10
	// maxHandshakeBytes covers the largest hello and Certificate message that crypto/tls accepts.
	maxHandshakeBytes = (64 + 256) << 10
	// handshakeCopyCount covers a buffer that grows by doubling, and the decoded message.
	handshakeCopyCount = 3
)

// handshakeMeter estimates the buffer in which crypto/tls assembles handshake messages, also after the handshake,
// and which it never shrinks. Record types are encrypted, but no application data may interrupt a handshake
// message. So the longest run of record content that yields no plaintext bounds that buffer.
type handshakeMeter struct {
	// contentBytes counts the content of complete records, and plaintextBytes what TLS has returned, since measureGrowth.
	contentBytes, plaintextBytes int
	runBytes, heldBytes          int
}

// measureGrowth returns by how many bytes the estimate has grown. TLS must have consumed every complete record,
// as it has when it reads the socket.
func (m *handshakeMeter) measureGrowth() int {
	undeliveredBytes := max(m.contentBytes-m.plaintextBytes, 0)
	m.runBytes = min(m.runBytes+undeliveredBytes, maxHandshakeBytes)
	growthBytes := max((m.runBytes-ordinaryHandshakeBytes)*handshakeCopyCount-m.heldBytes, 0)
	if m.plaintextBytes > 0 {
		m.runBytes = undeliveredBytes
	}
	m.contentBytes, m.plaintextBytes, m.heldBytes = 0, 0, m.heldBytes+growthBytes
	return growthBytes
}

// meteredStream is TLS over a batchingSocket. It reports its plaintext to that socket's handshakeMeter.
type meteredStream struct{ *tls.Conn }

func (s meteredStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.NetConn().(*batchingSocket).records.handshake.plaintextBytes += byteCount
	return byteCount, err
}
