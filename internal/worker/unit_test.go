package worker_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The default, control-group, would also send SIGTERM to the kernel processes that a draining worker needs.
func TestWorkerUnitSignalsOnlyTheWorker(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/tallyport-worker.service")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^\[Service\]\n([^\[].*\n|\n)*KillMode=mixed$`, string(unit))
}
