package e2e

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRestartedSeatRejectsARevokedToken(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(0, "camera")
	_, revoked := c.enrollDevice(0, "stolen")
	var id record.JobID
	for seed := range uint64(10) {
		id = c.runJob(device, seed).JobID
	}
	readJob := func(reader client.Identity) error {
		require.NoError(t, c.ctx.Err())
		// The SDK would wait for the retry-after of a refusal, and so miss the replay.
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Millisecond)
		defer cancel()
		_, err := c.client.GetJob(ctx, reader, id, client.ReadOptions{Seat: new(record.Owner(0))})
		return err
	}
	endpoint, err := c.NewOperatorClient(0)
	require.NoError(t, err)
	_, err = endpoint.Enroll(c.ctx, operator.EnrollRequest{Role: record.RoleDevice, Entries: []operator.Entry{{Name: "stolen"}}, Revoke: true})
	require.NoError(t, err)
	require.NoError(t, c.Kill("seat:0"))
	require.NoError(t, c.Restart("seat:0"))
	for !errors.Is(err, client.ErrUnauthorized) {
		err = readJob(revoked)
		require.Error(t, err)
	}

	// Without a quorum, the seat waits for its peers before it serves its proofs.
	require.NoError(t, c.Kill("seat:0", "seat:4", "seat:5", "seat:6"))
	restartTime := time.Now()
	require.NoError(t, c.Restart("seat:0"))
	for readJob(identity) != nil {
		require.Error(t, readJob(revoked))
	}
	require.GreaterOrEqual(t, time.Since(restartTime), 3*time.Second)
	require.Error(t, readJob(revoked))
}

func TestRestartedSeatsServeProofsBesideARecoveringSeat(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(0, "camera")
	_, revoked := c.enrollDevice(0, "stolen")
	id := c.runJob(device, 0).JobID
	readJob := func(reader client.Identity, seat record.Owner) error {
		require.NoError(t, c.ctx.Err())
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		_, err := c.client.GetJob(ctx, reader, id, client.ReadOptions{Seat: &seat})
		return err
	}
	// waitForAnswer returns nil for a proof, or else the rejection of the token.
	waitForAnswer := func(reader client.Identity, seat record.Owner) error {
		for ; ; time.Sleep(20 * time.Millisecond) {
			if err := readJob(reader, seat); err == nil || errors.Is(err, client.ErrUnauthorized) {
				return err
			}
		}
	}
	// Seat 6 stops with the job on its disk, and misses the revocation.
	for readJob(revoked, 6) != nil {
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, c.Terminate(time.Minute, "seat:6"))
	endpoint, err := c.NewOperatorClient(0)
	require.NoError(t, err)
	_, err = endpoint.Enroll(c.ctx, operator.EnrollRequest{Role: record.RoleDevice, Entries: []operator.Entry{{Name: "stolen"}}, Revoke: true})
	require.NoError(t, err)

	restarted := []string{"seat:0", "seat:1", "seat:2", "seat:3", "seat:4"}
	require.NoError(t, c.Kill(append(restarted, "seat:5")...))
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(4)))
	require.NoError(t, c.Restart(restarted...))
	require.NoError(t, waitForAnswer(identity, 0))
	require.Error(t, readJob(revoked, 0))

	require.NoError(t, c.Kill(restarted...))
	require.NoError(t, c.Restart("seat:6"))
	require.NoError(t, waitForAnswer(identity, 6))
	var violation error
	if readJob(revoked, 6) == nil {
		violation = errors.New("an isolated seat that missed a revocation served a job to the revoked key")
	}
	knownbug.ExpectFailure(t, "C6-isolated", violation)
}
