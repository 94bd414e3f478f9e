package e2e

import (
	"strings"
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

func TestVerifyStatesTheLimitOfADirectCertificate(t *testing.T) {
	for name, isDirect := range map[string]bool{"direct": true, "worker-votes-named-inputs": false} {
		result := runCommand(t.Context(), "../../docs/vectors", "verify", "--manifest", "consortium.toml", "valid/"+name+".json").requireExitCode(t, 0)
		require.Equal(t, isDirect, strings.Contains(result.stderr, "the log may have another outcome"), name)
	}
}
