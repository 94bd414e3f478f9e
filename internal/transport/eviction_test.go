package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeldBytesEvictNeitherSmallConnectionsNorANewGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(1<<20, defaultMaxConnections)
		small, rivals := admitSockets(l, 1, 1000, AccountShared), admitSockets(l, 2, 1000, AccountShared)
		for _, lease := range rivals {
			lease.AddHeldBytes(544 << 10) // An excess of 1 MiB.
		}
		require.Equal(t, 384, countOpen(rivals...))
		time.Sleep(time.Second)
		gateway := admitSockets(l, 1, 1, AccountShared)[0]
		time.Sleep(100 * time.Millisecond)
		gateway.AddHeldBytes(2 << 20)
		require.Equal(t, 1001, countOpen(append(small, gateway)...))
	})
}
