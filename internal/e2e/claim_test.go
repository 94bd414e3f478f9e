package e2e

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/query"
	"github.com/kaldmark-port/tallyport/record"
)

func (c *testCluster) enrollReader(owner record.Owner, name string) client.Identity {
	identity, err := client.CreateIdentity(filepath.Join(c.Directory, name), c.Manifest, record.Principal{Owner: owner, Role: record.RoleReader, Name: name})
	require.NoError(c.t, err)
	require.NoError(c.t, c.Enroll(c.ctx, []record.Enrollment{{Principal: identity.Principal, Key: identity.GetPublicKey()}}))
	return identity
}

// requireInput waits, because a worker may write an input after its job has ended.
func (c *testCluster) requireInput(reader client.Identity, request *record.Request, expected []byte) {
	c.t.Helper()
	var input []byte
	waitUntil(c.ctx, c.t, func() (err error) {
		input, err = c.client.FetchInput(c.ctx, reader, request)
		return err
	})
	require.Equal(c.t, expected, input)
}

func newLargeJob(seed uint64) client.Job {
	return client.Job{Kernel: kernel.ColdChain, Input: sample.GenerateTemperatureLog(seed, 10_000)}
}

func TestKeptInputIsOnlyForItsOwnersReadersAndSurvivesRestarts(t *testing.T) {
	c := startCluster(t, localcluster.Spec{EditWorker: localcluster.EnableKeptInputs})
	device, deviceIdentity := c.enrollDevice(0, "camera")
	reader, rival, job := c.enrollReader(0, "claims"), c.enrollReader(1, "rival"), newLargeJob(1)
	result, err := device.Run(c.ctx, job)
	require.NoError(t, err)
	request := &result.Certificate.Request
	c.requireInput(reader, request, job.Input)

	for _, identity := range []client.Identity{deviceIdentity, rival, {Principal: reader.Principal, Key: rival.Key}} {
		_, err = c.client.FetchInput(c.ctx, identity, request)
		require.ErrorIs(t, err, client.ErrUnauthorized, identity.Principal.Name)
	}
	state, err := c.client.GetJob(c.ctx, reader, result.JobID, client.ReadOptions{})
	require.NoError(t, err)
	keys := []ed25519.PrivateKey{nil, reader.Key}
	for _, owner := range []int{1, 0} {
		seatConfig, err := config.LoadSeat(c.GetConfigPath(c.Nodes[owner]))
		require.NoError(t, err)
		keys = append(keys, seatConfig.TLSKey)
	}
	for index, key := range keys {
		_, err = query.Client{Network: transport.TCP{}, TLSKey: key}.FetchInput(c.ctx, []query.Worker{{Endpoint: *state.Ack.Record.Relay}}, request.InputDigest, len(job.Input))
		require.Equal(t, index == len(keys)-1, err == nil, "a worker answers only its own seat; key %d gave %v", index, err)
	}

	workers := c.ListNames(localcluster.RoleWorker, 0)
	require.NoError(t, c.Kill(workers...))
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err = c.client.FetchInput(ctx, reader, request)
	require.ErrorAs(t, err, new(*client.RefusedError), "a stopped worker may have the input")
	require.NoError(t, errors.Join(c.Kill("seat:0"), c.Restart(append(workers, "seat:0")...), c.WaitUntilReady(c.ctx)))
	c.requireInput(reader, request, job.Input)

	_, err = c.client.FetchInput(c.ctx, reader, &record.Request{InputBytes: 1})
	require.ErrorIs(t, err, client.ErrInputNotKept)
	rivalCopies, err := filepath.Glob(filepath.Join(c.Directory, "owners/[1-6]/*-inputs/*", request.InputDigest.String()))
	require.NoError(t, err)
	require.Empty(t, rivalCopies)
}

// With three workers, the job needs the vote of the device's owner.
func TestDirectUploadIsKept(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 3, EditWorker: localcluster.EnableKeptInputs})
	_, identity := c.enrollDevice(0, "camera")
	reader, direct := c.enrollReader(0, "claims"), client.New(c.Manifest, client.Options{DirectUpload: true})
	defer direct.Close()
	device, err := direct.NewDevice(identity)
	require.NoError(t, err)
	for _, job := range []client.Job{newJob(1), newLargeJob(1)} {
		result, err := device.Run(c.ctx, job)
		require.NoError(t, err)
		c.requireInput(reader, &result.Certificate.Request, job.Input)
	}
}

func TestUnwritableInputDirectoryFailsNoJob(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	c := startCluster(t, localcluster.Spec{WorkerCount: 7, EditWorker: func(node localcluster.Node, file *config.WorkerFile) {
		localcluster.EnableKeptInputs(node, file)
		file.KeptInputs.Directory = path
	}})
	device, _ := c.enrollDevice(0, "camera")
	c.runJob(device, 1)
	log, err := os.ReadFile(c.GetLogPath(c.ListWorkers()[0]))
	require.NoError(t, err)
	require.Contains(t, string(log), "kept_inputs.directory is not writable")
}
