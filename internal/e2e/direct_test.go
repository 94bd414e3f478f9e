package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// A direct certificate could contradict the log, if two owners lied and one key leaked or one file lost its end.
func TestEveryCertificateIsThatOfTheLog(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 7, EditWorker: func(_ localcluster.Node, file *config.WorkerFile) {
		file.DirectCertificates = "always"
	}})
	_, identity := c.enrollDevice(0, "camera")
	device := c.openRelayedDevice(identity)
	for index := range uint64(20) {
		_, result := device.runThroughRelay(newJob(index))
		require.False(t, result.Certificate.IsDirect())
		requireSameOutcome(t, c.fetchJob(identity, result.JobID, 3).Result.Certificate, result.Certificate)
	}
}

func requireSameOutcome(t *testing.T, expected, actual *record.Certificate) {
	t.Helper()
	require.Equal(t, expected.Outcome.Record, actual.Outcome.Record)
}
