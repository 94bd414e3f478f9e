package transport

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/record"
)

func encodeRecord(bodyBytes int) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(bodyBytes)), make([]byte, bodyBytes)...)
}

func connectSockets(t *testing.T) (sender, receiver net.Conn) {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err = TCP{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	receiver, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = receiver.Close() })
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
	return sender, receiver
}

func getLowWaterMark(t *testing.T, socket net.Conn) (byteCount int) {
	var err error
	require.NoError(t, findDescriptor(socket).Control(func(number uintptr) {
		byteCount, err = syscall.GetsockoptInt(int(number), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT)
	}))
	require.NoError(t, err)
	return max(byteCount, 1) // A socket from a multipath listener starts at 0.
}

func TestLowWaterMarkIsTheRestOfTheRecord(t *testing.T) {
	for account, expectedMarks := range map[Account][]int{AccountShared: {1, 1, 1000, 1, 1}, accountAnonymous: {1, 1, 1, 1, 1}} {
		sender, receiver := connectSockets(t)
		lease := &Lease{Conn: receiver, limiter: new(limiter)}
		lease.account.Store(uint32(account))
		reader := newRecordReader(lease)
		_, err := sender.Write(slices.Concat(encodeRecord(0), encodeRecord(1400), encodeRecord(7)))
		require.NoError(t, err)
		// Each mark is that of the read of the next part.
		for index, partBytes := range []int{8, 402, 1000, 4, 8} {
			_, _ = reader.Read(nil)
			require.Equal(t, expectedMarks[index], getLowWaterMark(t, lease), "part %d", index)
			part := make([]byte, partBytes)
			_, err := io.ReadFull(receiver, part)
			require.NoError(t, err)
			reader.trackRecords(part)
		}
	}
}

// A mark above the bytes that are still to come would block a read until the deadline.
func TestRecordsInSmallSegmentsArrive(t *testing.T) {
	sender, receiver := connectSockets(t)
	reader := newRecordReader(receiver)
	for _, segmentBytes := range []int{3, 1448, 20_000} {
		for _, bodyBytes := range []int{maxRecordBodyBytes, 1, 5000, 0, 22} {
			expected := encodeRecord(bodyBytes)
			go func() {
				for segment := range slices.Chunk(expected, segmentBytes) {
					_, _ = sender.Write(segment) // A failure fails the read.
				}
			}()
			received := make([]byte, len(expected))
			_, err := io.ReadFull(&reader, received)
			require.NoError(t, err)
			require.Equal(t, expected, received)
		}
	}
}

func TestUnsentBytesAreLimitedBeneathAWrapper(t *testing.T) {
	const expectedBytes = 128 << 10
	sender, _ := connectSockets(t)
	NewConn(&Lease{Conn: sender}, record.PublicKey{}).LimitUnsentBytes(expectedBytes)
	require.NoError(t, findDescriptor(sender).Control(func(number uintptr) {
		byteCount, err := unix.GetsockoptInt(int(number), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, byteCount)
	}))
}

func TestDiscardUnsentOnCloseResetsTheConnection(t *testing.T) {
	sender, receiver := connectSockets(t)
	conn := NewConn(sender, record.PublicKey{})
	conn.DiscardUnsentOnClose()
	require.NoError(t, conn.Close())
	_, err := receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, unix.ECONNRESET)
}
