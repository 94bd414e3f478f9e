package transport

import (
	"bufio"
	"context"
	"crypto/tls"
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
