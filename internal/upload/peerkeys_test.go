package upload_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestConnectionsToReplacedKeysAreClosed(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		node, honest := startReceiver(t, "node"), startReceiver(t, "honest")
		connectAs := func(owner record.Owner, peer record.Endpoint) {
			peer.Worker.Owner = owner
			node.KeepConnected(&peer)
			synctest.Wait()
		}
		connectAs(6, honest.Endpoint)
		connectAs(1, honest.Endpoint)
		for index := range 10 {
			connectAs(6, startReceiver(t, fmt.Sprint("key ", index)).Endpoint)
		}
		require.Equal(t, 2, honest.GetConnectionCount(), "connections to the key that owner 6 has copied")
		require.Equal(t, 6, node.GetConnectionCount())
	})
}
