package rawsocket_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/rawsocket"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func TestConnBehavesLikeTCP(t *testing.T) {
	listener, err := rawsocket.Network{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := rawsocket.Network{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)

	require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, server.SetReadDeadline(time.Time{}))

	// The input exceeds the socket buffers, so the write must wait and continue.
	input, written := workertest.GenerateInput(32<<20), make(chan error, 1)
	go func() {
		defer client.Close()
		_, err := client.Write(input)
		written <- err
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.NoError(t, <-written)
	require.True(t, bytes.Equal(input, received))

	_, err = server.Write(input)
	require.Error(t, err)
	require.NoError(t, server.Close())
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
