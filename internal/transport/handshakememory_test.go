package transport

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// openingBytes makes the handler of each protocol run.
var openingBytes = map[string]string{
	"raw/1":    "\x01\x00\x00\x00\x00",
	"http/1.1": "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 100000000\r\n\r\n",
	"h2":       "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00" + "\x00\x00\x03\x01\x04\x00\x00\x00\x01\x83\x87\x84",
}

// recordWriter writes TLS records of any type and padding on an authenticated connection.
type recordWriter struct {
	stream   *tls.Conn
	lease    *Lease
	cipher   cipher.AEAD
	nonce    []byte
	sequence uint64
	// finalHeldBytes receives the lease's held bytes once the handler has read everything. They exclude the header
	// of the handler's HTTP request, which the server releases at some time after the handler returns.
	finalHeldBytes chan int64
}

func dialRecordWriter(t *testing.T, protocol string, stapleBytes int) *recordWriter {
	server, listener, leases := NewServer(serverKey), listenOnLoopback(t), make(chan *Lease, 1)
	w := &recordWriter{finalHeldBytes: make(chan int64, 1)}
	discardInput := func(ctx context.Context, input io.Reader, headerBytes int) {
		GetLease(ctx).Authenticate(0)
		leases <- GetLease(ctx)
		_, _ = io.Copy(io.Discard, input)
		w.finalHeldBytes <- GetLease(ctx).heldBytes.Load() - int64(headerBytes)
	}
	server.Handle("raw/1", func(ctx context.Context, conn *Conn) { discardInput(ctx, (*countingReader)(conn), 0) })
	server.HandleHTTP(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		discardInput(request.Context(), request.Body, measureHeader(request))
	}))
	runUntilCleanup(t, func(ctx context.Context) { _ = server.Serve(ctx, listener) })

	var keyLog bytes.Buffer
	var err error
	config := NewClientTLSConfig(clientKey, record.GetPublicKey(serverKey))
	config.NextProtos, config.KeyLogWriter, config.Certificates[0].OCSPStaple = []string{protocol}, &keyLog, make([]byte, stapleBytes)
	w.stream, err = tls.Dial("tcp", listener.Addr().String(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = w.stream.NetConn().Close() })
	require.Equal(t, tls.TLS_AES_128_GCM_SHA256, w.stream.ConnectionState().CipherSuite)
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1])
	require.NoError(t, err)
	block, err := aes.NewCipher(expandLabel(t, secret, "tls13 key", 16))
	require.NoError(t, err)
	w.cipher, err = cipher.NewGCM(block)
	require.NoError(t, err)
	w.nonce = expandLabel(t, secret, "tls13 iv", 12)
	w.writeRecord(t, applicationDataType, []byte(openingBytes[protocol]), 0)
	w.lease = <-leases
	return w
}

// expandLabel is HKDF-Expand-Label of RFC 8446, with an empty context.
func expandLabel(t *testing.T, secret []byte, label string, length byte) []byte {
	key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length))
	require.NoError(t, err)
	return key
}

const handshakeType = 22

func (w *recordWriter) writeRecord(t *testing.T, contentType byte, content []byte, paddingBytes int) {
	body, nonce := slices.Concat(content, []byte{contentType}, make([]byte, paddingBytes)), slices.Clone(w.nonce)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^w.sequence)
	w.sequence++
	header := binary.BigEndian.AppendUint16([]byte{applicationDataType, 3, 3}, uint16(len(body)+w.cipher.Overhead()))
	_, err := w.stream.NetConn().Write(w.cipher.Seal(slices.Clone(header), nonce, body, header))
	require.NoError(t, err)
}

func (w *recordWriter) waitForCharge(t *testing.T, minBytes int64) {
	require.Eventually(t, func() bool { return w.lease.heldBytes.Load() >= minBytes }, 20*time.Second, time.Millisecond)
}

func TestHandshakeMessagesAreChargedAfterAuthentication(t *testing.T) {
	for protocol := range openingBytes {
		t.Run("incomplete "+protocol, func(t *testing.T) {
			t.Parallel()
			w := dialRecordWriter(t, protocol, 0)
			// A Certificate message that declares 256 KiB.
			for chunk := range slices.Chunk(append([]byte{11, 4, 0, 0}, make([]byte, 256<<10-1)...), 4000) {
				w.writeRecord(t, handshakeType, chunk, 0)
			}
			w.waitForCharge(t, 512<<10)
		})
		t.Run("complete "+protocol, func(t *testing.T) {
			t.Parallel()
			dialRecordWriter(t, protocol, 60_000).waitForCharge(t, 120_000)
		})
	}
}

func TestApplicationDataAndPaddingLeaveNoGrowingCharge(t *testing.T) {
	// An HTTP/2 frame of an unknown type, which the other protocols take as data.
	content := append([]byte{0, 16, 0, 0xf0}, make([]byte, 5+4096)...)
	for protocol := range openingBytes {
		w := dialRecordWriter(t, protocol, 0)
		for range 2000 {
			w.writeRecord(t, applicationDataType, content, 16)
		}
		require.NoError(t, w.stream.NetConn().(interface{ CloseWrite() error }).CloseWrite())
		require.LessOrEqual(t, <-w.finalHeldBytes, int64(unitBytes/heapOverhead), protocol)
		// The header is released too.
		require.Eventually(t, func() bool { return w.lease.heldBytes.Load() <= unitBytes/heapOverhead }, 20*time.Second, time.Millisecond, protocol)
	}
}
