package workertest

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// memoryNetworks maps the testing.TB of each test in fake time to its transport.Network.
var memoryNetworks sync.Map

// RunInFakeTime runs test in parallel with others, under testing/synctest and on a network in memory. Computation
// and transfers take no time there, so whether a worker's timer fires does not depend on the machine's load.
func RunInFakeTime(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		memoryNetworks.Store(t, testnetwork.New())
		t.Cleanup(func() { memoryNetworks.Delete(t) })
		test(t)
	})
}

// RunSubtestInFakeTime is RunInFakeTime for a subtest.
func RunSubtestInFakeTime(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) { RunInFakeTime(t, test) })
}

// GetNetwork returns the network in memory of a test in fake time, and TCP for any other.
func GetNetwork(tb testing.TB) transport.Network {
	if network, isFound := memoryNetworks.Load(tb); isFound {
		return network.(transport.Network)
	}
	return transport.TCP{}
}
