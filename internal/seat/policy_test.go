package seat

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// On an idle fleet of equal speeds, only the load-aware policy always includes the device's owner.
func TestExternalPolicyFallsBackToTheLoadAwareOne(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	policy, err := newPolicy(config.Placement{Policy: config.ExternalPolicy, ExternalAddress: server.Listener.Addr().String()}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for range 30 {
		var view placement.View
		for index := range view.Owners {
			view.Owners[index] = placement.OwnerView{Slots: 8, SlowdownPercent: 100, Workers: []placement.WorkerView{{Slots: 8}}}
		}
		proposals, err := policy.Propose(t.Context(), &view, []placement.Job{{DeviceOwner: 6, CostMs: 50}})
		require.NoError(t, err)
		require.Contains(t, proposals[0].Replicas, record.WorkerID{Owner: 6})
	}
}
