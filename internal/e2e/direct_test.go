package e2e

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// requireSameOutcome compares the votes' heights only if both certificates have them.
func requireSameOutcome(t *testing.T, expected, actual *record.Certificate) {
	t.Helper()
	if expected.IsDirect() || actual.IsDirect() {
		require.Equal(t, expected.Outcome.Record.OmitHeights(), actual.Outcome.Record.OmitHeights())
	} else {
		require.Equal(t, expected.Outcome.Record, actual.Outcome.Record)
	}
}

func TestDirectCertificateHasTheOutcomeOfTheLog(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 7, EditWorker: func(_ localcluster.Node, file *config.WorkerFile) {
		file.DirectCertificates = config.DirectAlways
	}})
	_, identity := c.enrollDevice(0, "camera")
	device := c.openRelayedDevice(identity)
	var result *client.Result
	waitUntil(c.ctx, t, func() error {
		if _, result = device.runThroughRelay(newJob(1)); !result.Certificate.IsDirect() {
			return errors.New("the log's certificate came first")
		}
		return nil
	})
	state, err := c.client.GetJob(c.ctx, identity, result.JobID, client.ReadOptions{})
	require.NoError(t, err)
	require.True(t, state.Result != nil || state.MayHaveOutcome)

	logged := c.fetchJob(identity, result.JobID, 3)
	require.Equal(t, logged.Result.Certificate.Outcome.Record.OmitHeights(), result.Certificate.Outcome.Record)
	require.Equal(t, logged.Ack.Checkpoint.Checkpoint.WallTimeMs, result.Certificate.Outcome.Checkpoint.Checkpoint.WallTimeMs)

	m := c.client.GetManifest()
	file, err := certificate.Marshal(m, result.Certificate)
	require.NoError(t, err)
	read, err := certificate.Unmarshal(m, file)
	require.NoError(t, err)
	require.NoError(t, certificate.NewVerifier(m).VerifyCertificate(read))
}
