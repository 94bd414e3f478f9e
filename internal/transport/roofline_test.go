package transport_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	meanInputBytes = 800_000
	tlsRecordBytes = 16 << 10
)

// BenchmarkRoofline times each operation that a transfer of the port's mean input cannot avoid. See journal/input-transfers.md.
func BenchmarkRoofline(b *testing.B) {
	input, target := slices.Repeat([]byte{1}, meanInputBytes), make([]byte, meanInputBytes)
	block, err := aes.NewCipher(make([]byte, 16))
	require.NoError(b, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(b, err)
	nonce := make([]byte, aead.NonceSize())
	sealed := aead.Seal(nil, nonce, input[:tlsRecordBytes], nil)

	runOperation(b, "sha256", func() error { sha256.Sum256(input); return nil })
	runOperation(b, "copy", func() error { copy(target, input); return nil })
	runOperation(b, "seal", func() error {
		for chunk := range slices.Chunk(input, tlsRecordBytes) {
			aead.Seal(target[:0], nonce, chunk, nil)
		}
		return nil
	})
	runOperation(b, "open", func() (err error) {
		for range slices.Chunk(input, tlsRecordBytes) {
			_, err = aead.Open(target[:0], nonce, sealed, nil)
		}
		return err
	})
	conn := dialSink(b)
	runOperation(b, "loopback", func() error {
		if _, err := conn.Write(input); err != nil {
			return err
		}
		_, err := conn.Read(target[:1])
		return err
	})
}

func runOperation(b *testing.B, name string, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.SetBytes(meanInputBytes)
		startCPUTime := measureCPUTime(b)
		for b.Loop() {
			require.NoError(b, operation())
		}
		b.ReportMetric(float64((measureCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	})
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// dialSink returns a plain TCP connection whose peer answers each meanInputBytes with one byte.
func dialSink(b *testing.B) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	b.Cleanup(func() { _ = conn.Close() })
	peer, err := listener.Accept()
	require.NoError(b, err)
	go func() {
		defer peer.Close()
		for received := make([]byte, meanInputBytes); ; {
			if _, err := io.ReadFull(peer, received); err != nil {
				return
			}
			_, _ = peer.Write(received[:1]) // A failure ends the next read.
		}
	}()
	return conn
}
