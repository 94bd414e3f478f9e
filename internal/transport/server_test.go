package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var serverKey, clientKey = testconsortium.DeriveKey("server"), testconsortium.DeriveKey("client")

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// lateClosingListener is like a TCP listener whose first Close wakes Accept, and is descheduled before it frees the port.
type lateClosingListener struct {
	*httpListener
	isClosing, isPortFree atomic.Bool
}

func (l *lateClosingListener) Close() error {
	if !l.isClosing.Swap(true) {
		_ = l.httpListener.Close()
		time.Sleep(20 * time.Millisecond)
		l.isPortFree.Store(true)
	}
	return nil
}

func TestPortIsFreeWhenServeReturns(t *testing.T) {
	listener := &lateClosingListener{httpListener: newHTTPListener(nil)}
	ctx, cancel := context.WithCancel(t.Context())
	server, result := NewServer(serverKey), make(chan error)
	go func() { result <- server.Serve(ctx, listener) }()
	cancel()
	require.NoError(t, <-result)
	require.True(t, listener.isPortFree.Load())
}

// runUntilCleanup runs function in a goroutine that the end of the test cancels and waits for.
func runUntilCleanup(t *testing.T, function func(context.Context)) {
	var group sync.WaitGroup
	group.Go(func() { function(t.Context()) })
	t.Cleanup(group.Wait)
}

// startServer serves a raw protocol that returns the client's key, and HTTP that returns its version.
func startServer(t *testing.T) (address string) {
	server, listener := NewServer(serverKey), listenOnLoopback(t)
	server.Handle("key/1", func(ctx context.Context, conn *Conn) {
		key, _ := conn.GetPeerKey()
		_ = conn.Send(1, key[:])
		_ = conn.Flush(ctx)
	})
	server.HandleHTTP(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _, _ = io.WriteString(writer, request.Proto) }))
	runUntilCleanup(t, func(ctx context.Context) { _ = server.Serve(ctx, listener) })
	return listener.Addr().String()
}

func TestHandlerGetsClientKey(t *testing.T) {
	address := startServer(t)
	for expected, ownKey := range map[record.PublicKey]ed25519.PrivateKey{{}: nil, record.GetPublicKey(clientKey): clientKey} {
		conn, err := Dial(t.Context(), TCP{}, address, "key/1", ownKey, record.GetPublicKey(serverKey))
		require.NoError(t, err)
		_, body, err := conn.Receive(32)
		require.NoError(t, err)
		require.Equal(t, expected[:], body)
		_, _, err = conn.Receive(32)
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestHandshakeFailures(t *testing.T) {
	address := startServer(t)
	_, err := Dial(t.Context(), TCP{}, address, "key/1", nil, record.GetPublicKey(clientKey))
	require.ErrorIs(t, err, ErrWrongKey)
	_, err = Dial(t.Context(), TCP{}, address, "key/2", nil, record.GetPublicKey(serverKey))
	require.ErrorContains(t, err, "protocol")

	// A client that presents a public key whose private half it lacks reaches no handler.
	config := NewClientTLSConfig(serverKey, record.GetPublicKey(serverKey))
	config.NextProtos, config.Certificates[0].PrivateKey = []string{"key/1"}, clientKey
	stream, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	_, _, err = NewConn(stream, record.PublicKey{}).Receive(32)
	require.ErrorContains(t, err, "remote error")
}

func TestServesBothHTTPVersions(t *testing.T) {
	address := startServer(t)
	for expected, useHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2.0": true} {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: NewClientTLSConfig(nil, record.GetPublicKey(serverKey)), ForceAttemptHTTP2: useHTTP2}}
		response, err := client.Get("https://" + address)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, string(body))
		client.CloseIdleConnections()
	}
}

func TestMeshReconnectsAndAuthenticates(t *testing.T) {
	var listeners [record.OwnerCount]net.Listener
	consortium := testconsortium.New(func(definition *manifest.Definition) {
		for index := range listeners {
			listeners[index] = listenOnLoopback(t)
			definition.Owners[index].SeatAddress = listeners[index].Addr().String()
		}
	})
	var meshes [2]*Mesh
	received := make(chan string, 100)
	for owner := range record.Owner(len(meshes)) {
		mesh := NewMesh(consortium.Manifest, owner, consortium.TLSKeys[owner], TCP{}, slog.New(slog.DiscardHandler))
		meshes[owner] = mesh
		mesh.HandleConnect(func(peer record.Owner) { mesh.Send(peer, 1, []byte{'0' + byte(owner)}) })
		mesh.Handle(1, func(from record.Owner, body []byte) error {
			received <- consortium.Manifest.Owners[from].Name + ":" + string(body)
			return nil
		})
		mesh.Handle(2, func(record.Owner, []byte) error { return io.ErrUnexpectedEOF })
		server := NewServer(consortium.TLSKeys[owner])
		server.Handle(MeshProtocol, mesh.Accept)
		runUntilCleanup(t, mesh.Run)
		runUntilCleanup(t, func(ctx context.Context) { _ = server.Serve(ctx, listeners[owner]) })
	}
	for range 3 {
		require.ElementsMatch(t, []string{"owner0:0", "owner1:1"}, []string{<-received, <-received})
		require.True(t, meshes[0].IsConnected(1))
		require.False(t, meshes[0].IsConnected(2))
		Broadcast(meshes[0], 2, nil) // The handler's error drops the connection.
	}

	nonMember, err := Dial(t.Context(), TCP{}, listeners[1].Addr().String(), MeshProtocol, clientKey, consortium.Manifest.Owners[1].SeatTLSKey)
	require.NoError(t, err)
	require.NoError(t, nonMember.SetReadDeadline(time.Now().Add(30*time.Second)))
	_, _, err = nonMember.Receive(1)
	require.ErrorIs(t, err, io.EOF)
}
