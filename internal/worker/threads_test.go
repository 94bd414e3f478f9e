package worker_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker"
)

func TestKernelsLeaveAThreadForTheNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct {
		environment                    string
		slotCount, expectedThreadCount int
	}{{"", 3, 4}, {"", 4, 5}, {"", 64, 5}, {"4", 4, 4}} {
		t.Setenv("GOMAXPROCS", test.environment)
		runtime.GOMAXPROCS(4)
		worker.AddNetworkThread(test.slotCount)
		require.Equal(t, test.expectedThreadCount, runtime.GOMAXPROCS(0), "%+v", test)
	}
}
