package rawsocket_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/rawsocket"
)

func TestAcceptedConnSupportsALimitOfUnsentBytes(t *testing.T) {
	const expectedBytes = 32 << 10
	listener, err := rawsocket.Network{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := rawsocket.Network{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	(&transport.Lease{Conn: server}).LimitUnsentBytes(expectedBytes)
	require.Implements(t, (*syscall.Conn)(nil), server)
	descriptor, err := server.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, descriptor.Control(func(number uintptr) {
		byteCount, err := unix.GetsockoptInt(int(number), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, byteCount)
	}))
}
