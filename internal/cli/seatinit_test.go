package cli

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// silentNetwork refuses each connection, except that silentAddress accepts one and never answers.
type silentNetwork struct {
	transport.Network
	silentAddress string
}

func (n silentNetwork) Dial(_ context.Context, address string) (net.Conn, error) {
	if address != n.silentAddress {
		return nil, syscall.ECONNREFUSED
	}
	conn, _ := net.Pipe()
	return conn, nil
}

func TestInitDoesNotTakeATimeoutForAnUnstartedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := testconsortium.New().Manifest
		require.NoError(t, requireUnstartedLog(t.Context(), m, silentNetwork{}))
		require.ErrorContains(t, requireUnstartedLog(t.Context(), m, silentNetwork{silentAddress: m.Owners[3].SeatAddress}), "addresses of owner3 accept connections")
	})
}

func TestInitTakesALaterEpochForALiveLog(t *testing.T) {
	founding := testconsortium.New()
	founding.Enact(nil)
	require.ErrorContains(t, requireUnstartedLog(t.Context(), founding.Manifest, silentNetwork{}), "already live")
}
