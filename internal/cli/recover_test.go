package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/manifest"
)

func TestRecoverPromisesOnlyWhatTheSeatReports(t *testing.T) {
	for expected, status := range map[string]operator.Status{
		"does not report whether it trusts":  {Phase: operator.PhaseReady, RulesVersion: manifest.RulesVersion - 1},
		"continues at the seat's next start": {Phase: operator.PhaseRecovering, RulesVersion: manifest.RulesVersion - 1},
		"repeat this command before":         {Phase: operator.PhaseJoining, RulesVersion: manifest.RulesVersion},
	} {
		t.Run(expected, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				if requestCount.Add(1) == 3 {
					interrupt()
				}
				operator.WriteJSON(writer, status)
			}))
			defer server.Close()
			seatConfig := &config.Seat{OperatorAddress: server.Listener.Addr().String()}
			require.ErrorContains(t, recoverSeat(ctx, &console{stdout: io.Discard, stderr: io.Discard}, seatConfig), expected)
		})
	}
}
