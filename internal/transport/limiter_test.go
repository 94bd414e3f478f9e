package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

// fakeSocket comes from the IPv4 address with the number source, and fills every read.
type fakeSocket struct {
	net.Conn
	source int
}

func (s fakeSocket) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, byte(s.source>>16), byte(s.source>>8), byte(s.source))}
}
func (fakeSocket) Read(buffer []byte) (int, error) { return len(buffer), nil }
func (fakeSocket) Write(data []byte) (int, error)  { return len(data), nil }
func (fakeSocket) Close() error                    { return nil }

func admitSockets(l *limiter, source, count int, account Account) (leases []*Lease) {
	for range count {
		lease := l.admitSocket(fakeSocket{source: source})
		lease.Authenticate(account)
		leases = append(leases, lease)
	}
	return leases
}

func countOpen(leases ...*Lease) (count int) {
	for _, lease := range leases {
		if lease.addCharge(0, 0) {
			count++
		}
	}
	return count
}

func TestAnonymousFloodEvictsOnlyItsOwnSource(t *testing.T) {
	for _, socketCount := range []int{64, 1 << 20} {
		l := newLimiter(socketCount, defaultMaxConnections)
		others := slices.Concat(admitSockets(l, 1, 1, accountAnonymous), admitSockets(l, 2, 10, 0))
		flood := admitSockets(l, 2, 6000, accountAnonymous)
		require.Equal(t, len(others), countOpen(others...))
		require.Equal(t, min(socketCount-len(others), maxAnonymousBytes/unitBytes-1), countOpen(flood...))
		for _, lease := range slices.Concat(others, flood) {
			_ = lease.Close()
		}
		stats := l.getStats()
		require.Zero(t, stats.AnonymousCount+stats.AuthenticatedCount+int(stats.AnonymousBytes+l.accountsBytes)+len(l.sources)+len(l.descriptors))
	}
}

func TestOnlyAnonymousBytesAreCharged(t *testing.T) {
	l := newLimiter(1<<20, defaultMaxConnections)
	idle := admitSockets(l, 1, 100, accountAnonymous)
	byteCount, err := io.Copy(io.Discard, admitSockets(l, 1, 1, accountAnonymous)[0])
	require.ErrorIs(t, err, net.ErrClosed)
	require.Less(t, byteCount, int64(maxAnonymousBytes/receivedByteCharge))
	_, err = io.CopyN(io.Discard, admitSockets(l, 1, 1, 0)[0], 2*maxAnonymousBytes)
	require.NoError(t, err)
	require.Equal(t, len(idle), countOpen(idle...))
}

func TestOwnersShareTheConnections(t *testing.T) {
	l := newLimiter(1000, 100)
	peers, small, large := admitSockets(l, 1, 40, AccountExempt), admitSockets(l, 1, 10, 0), admitSockets(l, 1, 50, 1)
	var flood []*Lease
	for range 500 {
		_, _ = large[0].Read(make([]byte, 1))
		flood = append(flood, admitSockets(l, 1, 1, 2)...)
	}
	require.Equal(t, 40, countOpen(peers...))
	require.Equal(t, 10, countOpen(small...))
	require.Equal(t, 25, countOpen(large...))
	require.Equal(t, 25, countOpen(flood...))
	require.Equal(t, 1, countOpen(large[0]), "the active connection")
}

func TestAuthenticatedConnectionsLeaveDescriptorsForNewOnes(t *testing.T) {
	l := newLimiter(64, defaultMaxConnections)
	require.Equal(t, 48, countOpen(admitSockets(l, 1, 100, 0)...))
	require.Equal(t, 16, countOpen(admitSockets(l, 1, 100, accountAnonymous)...))
}

// Each device authenticates one round trip after its connection was accepted, or else is accepted again then.
func TestReconnectionOfAllDevicesEnds(t *testing.T) {
	const deviceCount, stepsPerRoundTrip, roundTrip = 12_000, 20, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		l, leases, start := newLimiter(1<<20, defaultMaxConnections), make([]*Lease, deviceCount), time.Now()
		for step := 0; l.getStats().AuthenticatedCount < deviceCount; step++ {
			for index := step % stepsPerRoundTrip; index < deviceCount; index += stepsPerRoundTrip {
				if leases[index].Authenticate(0); leases[index] == nil || leases[index].IsAnonymous() {
					leases[index] = l.admitSocket(fakeSocket{source: index})
				}
			}
			time.Sleep(roundTrip / stepsPerRoundTrip)
			require.Less(t, time.Since(start), time.Minute, "%d devices are connected", l.getStats().AuthenticatedCount)
		}
		t.Logf("%v, %d evictions", time.Since(start), l.getStats().AnonymousEvictions)
	})
}

func TestPlainHTTPSharesTheLimits(t *testing.T) {
	server, listener := NewServer(serverKey), listenOnLoopback(t)
	server.limiter = newLimiter(8, 8)
	runUntilCleanup(t, func(ctx context.Context) { _ = server.ServePlainHTTP(ctx, listener, http.NotFoundHandler()) })
	for range 20 {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer socket.Close()
	}
	response, err := http.Get("http://" + listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.EqualValues(t, 21-8, server.GetStats().AnonymousEvictions)
}

func TestLargeClientCertificateChainIsRefused(t *testing.T) {
	config := NewClientTLSConfig(clientKey, record.GetPublicKey(serverKey))
	config.NextProtos, config.Certificates[0].Certificate = []string{"key/1"}, slices.Repeat(config.Certificates[0].Certificate, 10)
	stream, err := tls.Dial("tcp", startServer(t), config)
	require.NoError(t, err)
	_, _, err = NewConn(stream, record.PublicKey{}).Receive(32)
	require.Error(t, err)
}

func TestEmptyConnectionsEvictNoClientThatIsInItsHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(500, defaultMaxConnections)
		admitSockets(l, 1, 500, accountAnonymous)
		client := admitSockets(l, 1, 1, accountAnonymous)[0]
		_, _ = client.Write([]byte("server hello"))
		admitSockets(l, 1, 600, accountAnonymous)
		require.Equal(t, 1, countOpen(client))
	})
}

func TestClientThatDelaysItsHandshakeSurvivesEmptyConnections(t *testing.T) {
	l := newLimiter(500, defaultMaxConnections)
	admitSockets(l, 1, 500, accountAnonymous)
	client := admitSockets(l, 1, 1, accountAnonymous)[0]
	admitSockets(l, 1, 600, accountAnonymous)
	var violation error
	if countOpen(client) == 0 {
		violation = errors.New("600 empty connections from its address evicted a client before its first byte")
	}
	knownbug.ExpectFailure(t, "K18", violation)
}

func TestOneOwnerCannotTakeAllMemory(t *testing.T) {
	l := newLimiter(1<<20, defaultMaxConnections)
	first := admitSockets(l, 1, 40_000, 0)
	require.Equal(t, 14_336, countOpen(first...))
	second := admitSockets(l, 1, 40_000, 1)
	require.Equal(t, []int{7168, 7168}, []int{countOpen(first...), countOpen(second...)})
}

func TestInvalidCredentialsDelayOnlyTheirOwnConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leases, startTime := admitSockets(newLimiter(1<<20, defaultMaxConnections), 1, 5000, AccountShared), time.Now()
		for _, lease := range leases {
			lease.DelayAfterFailures(t.Context(), 4096)
		}
		require.Zero(t, time.Since(startTime))
		leases[0].DelayAfterFailures(t.Context(), 1000)
		require.Equal(t, 2*time.Second, time.Since(startTime))
	})
}
