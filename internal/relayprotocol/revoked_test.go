package relayprotocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestOnlyThreeSeatsRemoveAWorkerFromTheFleet(t *testing.T) {
	worker := new(record.Endpoint)
	fleet := &Fleet{{worker, worker, worker}, {worker, worker}}
	lists := [record.OwnerCount]RevokedWorkers{2: {0, 0, 1, 9}, 3: {0, 1}, 6: {1, 2}}
	require.Equal(t, &Fleet{{worker, nil, worker}, {worker, worker}}, fleet.WithoutRevoked(0, &lists))
	require.NotNil(t, fleet[0][1])
}
