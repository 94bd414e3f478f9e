package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestIncompleteHTTP1HeaderIsChargedUntilItsRequestEnds(t *testing.T) {
	server, listener, leases := NewServer(serverKey), listenOnLoopback(t), make(chan *Lease, 2)
	server.HandleHTTP(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		GetLease(request.Context()).Authenticate(0)
		leases <- GetLease(request.Context())
	}))
	runUntilCleanup(t, func(ctx context.Context) { _ = server.Serve(ctx, listener) })
	stream, err := tls.Dial("tcp", listener.Addr().String(), NewClientTLSConfig(nil, record.GetPublicKey(serverKey)))
	require.NoError(t, err)
	defer stream.Close()
	writeText := func(text string) {
		_, err := io.WriteString(stream, text)
		require.NoError(t, err)
	}
	const requestStart = "GET / HTTP/1.1\r\nHost: a\r\n"
	writeText(requestStart + "\r\n")
	_, err = bufio.NewReader(stream).ReadString('\n')
	require.NoError(t, err)
	lease := <-leases

	var fields strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&fields, "%x:\n", index)
	}
	writeText(requestStart + fields.String())
	require.Eventually(t, func() bool { return lease.heldBytes.Load() > 200_000 }, 20*time.Second, time.Millisecond)
	writeText("\r\n")
	<-leases
	require.Eventually(t, func() bool { return lease.heldBytes.Load() <= unitBytes }, 20*time.Second, time.Millisecond)
}

// The requests stay open, and their handlers read no body.
func TestOneHTTP2ConnectionTakesManyLongPollsAndAWholeWindow(t *testing.T) {
	const pollCount, windowBytes = 300, 5 << 20
	server, listener, arrivals := NewServer(serverKey), listenOnLoopback(t), make(chan *Lease, pollCount+1)
	server.SetHTTP2Window(windowBytes)
	server.HandleHTTP(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		arrivals <- GetLease(request.Context())
		<-request.Context().Done()
	}))
	runUntilCleanup(t, func(ctx context.Context) { _ = server.Serve(ctx, listener) })
	client := &http.Transport{TLSClientConfig: NewClientTLSConfig(nil, record.GetPublicKey(serverKey)), ForceAttemptHTTP2: true}
	startRequest := func(body io.Reader) *Lease {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+listener.Addr().String(), body)
		require.NoError(t, err)
		go func() {
			if response, err := client.RoundTrip(request); err == nil {
				_ = response.Body.Close()
			}
		}()
		return <-arrivals
	}
	body, writer := io.Pipe()
	lease := startRequest(body)
	for range pollCount {
		require.Same(t, lease, startRequest(nil))
	}
	defer time.AfterFunc(20*time.Second, func() { _ = body.Close() }).Stop()
	_, err := writer.Write(make([]byte, windowBytes))
	require.NoError(t, errors.Join(err, writer.Close()))
}
