package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

func TestJobsAreCertifiedWithTwoSeatsKilled(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	orphanedDevice, _ := c.enrollDevice(0, "camera")
	otherDevice, _ := c.enrollDevice(3, "crane")
	c.runJob(orphanedDevice, 0)
	require.NoError(t, c.Kill("seat:0", "seat:4"))
	// The workers of these owners can still vote, through a relay.
	c.runJob(orphanedDevice, 4)
	c.runJob(otherDevice, 5)
	require.NoError(t, c.Kill(slices.Concat(c.ListNames(localcluster.RoleWorker, 0), c.ListNames(localcluster.RoleWorker, 4))...))
	for seed := range uint64(3) {
		for _, device := range []*client.Device{orphanedDevice, otherDevice} {
			owners := c.runJob(device, 1+seed).ListOwners(c.Manifest)
			require.NotContains(t, owners, "owner0")
			require.NotContains(t, owners, "owner4")
		}
	}
}

// waitForWorkerStatus waits until seat 0 shows workers and slots of exactly the owners outside downOwners.
func (c *testCluster) waitForWorkerStatus(downOwners ...int) {
	waitUntil(c.ctx, c.t, func() error {
		status, err := c.client.GetSeatStatus(c.ctx, 0)
		if err != nil {
			return err
		}
		for index, owner := range status.Owners {
			if isDown := slices.Contains(downOwners, index); isDown != (owner.WorkersUp == 0) || isDown != (owner.Slots == 0) {
				return fmt.Errorf("%s has %d workers up and %d slots", owner.Name, owner.WorkersUp, owner.Slots)
			}
		}
		return nil
	})
}

func TestThreeSeatsKilledRefuseUntilOneReturns(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	c.submit("device", c.writeInput(1)).requireExitCode(t, 0)
	c.waitForWorkerStatus()
	require.NoError(t, c.Kill("seat:2", "seat:4", "seat:6"))

	refused := c.submit("device", "--timeout", "3s", c.writeInput(2)).requireExitCode(t, 75)
	require.Regexp(t, `retry-after \d`, refused.stderr)
	require.Equal(t, "refused", refused.parseJob(t).Status)
	require.Equal(t, "owner0/device/2", refused.parseJob(t).JobID)

	c.waitForWorkerStatus(2, 4, 6) // The stopped log cannot record their silence.

	require.NoError(t, c.Restart("seat:4"))
	resumed := c.submit("device", c.writeInput(3)).requireExitCode(t, 0)
	require.Equal(t, "owner0/device/3", resumed.parseJob(t).JobID)
	require.Contains(t, resumed.stderr, "resumed job owner0/device/2 from the outbox: certified")
}

func TestAckedJobsSurviveKillingEveryProcess(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(1, "camera")
	first := c.runJob(device, 3)
	var handles []*client.Handle
	var acks []*record.Ack
	for seed := range uint64(12) {
		handle, err := device.Start(newJob(seed % 3))
		require.NoError(t, err)
		handles = append(handles, handle)
	}
	for _, handle := range handles {
		ack, err := handle.WaitAck(c.ctx)
		require.NoError(t, err)
		acks = append(acks, ack)
	}
	names := append(c.ListNames(localcluster.RoleSeat), c.ListNames(localcluster.RoleWorker)...)
	require.NoError(t, c.Kill(names...))
	require.NoError(t, c.Restart(names...))

	results := make([]*client.Result, len(handles))
	for seed, handle := range handles {
		var err error
		results[seed], err = handle.Collect(c.ctx)
		require.NoError(t, err)
		requireCorrect(t, newJob(uint64(seed%3)), results[seed])
	}
	restartedClient := client.New(c.Manifest, client.Options{})
	defer restartedClient.Close()
	restartedDevice, err := restartedClient.NewDevice(identity)
	require.NoError(t, err)
	resubmitted, err := restartedDevice.Resubmit(c.ctx, first.JobID, newJob(3))
	require.NoError(t, err)
	repeated, err := resubmitted.Collect(c.ctx)
	require.NoError(t, err)
	requireSameOutcome(t, first.Certificate, repeated.Certificate)
	for seat := range record.Owner(record.OwnerCount) {
		requireSameOutcome(t, first.Certificate, c.fetchJob(identity, first.JobID, seat).Result.Certificate)
		for index, ack := range acks {
			state := c.fetchJob(identity, ack.Record.Request.JobID, seat)
			require.Equal(t, ack.Record, state.Ack.Record)
			require.Equal(t, ack.Checkpoint.Checkpoint, state.Ack.Checkpoint.Checkpoint)
			requireSameOutcome(t, results[index].Certificate, state.Result.Certificate)
		}
	}
}

// fetchJob waits until seat serves the job's ack and outcome.
func (c *testCluster) fetchJob(identity client.Identity, id record.JobID, seat record.Owner) (state *client.JobState) {
	c.t.Helper()
	waitUntil(c.ctx, c.t, func() (err error) {
		state, err = c.client.GetJob(c.ctx, identity, id, client.ReadOptions{Seat: &seat, Wait: true})
		return err
	})
	return state
}

// startLoad keeps one job in flight for each of owners. The returned function stops the load and
// checks that every job was certified, with the right output and in order.
func (c *testCluster) startLoad(owners ...record.Owner) (stopAndCheck func()) {
	const distinctInputs = 3
	loadContext, stop := context.WithCancel(c.ctx)
	c.t.Cleanup(stop)
	type deviceHistory struct {
		results []*client.Result
		err     error
	}
	histories := make(chan deviceHistory, len(owners))
	for _, owner := range owners {
		device, _ := c.enrollDevice(owner, fmt.Sprintf("load-%d", owner))
		go func() {
			var history deviceHistory
			for seed := uint64(0); loadContext.Err() == nil && history.err == nil; seed++ {
				var result *client.Result
				result, history.err = device.Run(c.ctx, newJob(seed%distinctInputs))
				history.results = append(history.results, result)
			}
			histories <- history
		}()
	}
	return func() {
		stop()
		for range owners {
			history := <-histories
			require.NoError(c.t, history.err)
			require.NotEmpty(c.t, history.results)
			for index, result := range history.results {
				require.Equal(c.t, uint64(index+1), result.JobID.Sequence)
				requireCorrect(c.t, newJob(uint64(index%distinctInputs)), result)
			}
		}
	}
}

func TestDrainingAndRollingRestartFailNoJob(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	stopAndCheck := c.startLoad(0, 3, 5)
	for owner := range record.Owner(record.OwnerCount) {
		for _, name := range []string{fmt.Sprintf("worker:%d:0", owner), fmt.Sprintf("seat:%d", owner)} {
			require.NoError(t, c.Terminate(testTimeout, name))
			require.NoError(t, c.Restart(name))
			require.NoError(t, c.WaitUntilReady(c.ctx))
		}
	}
	stopAndCheck()
}

func TestPausedSeatsStallNobodyAndCatchUp(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(1, "camera")
	c.runJob(device, 1)
	require.NoError(t, c.Pause("seat:1", "seat:2"))
	result := c.runJob(device, 2)
	require.NoError(t, c.Resume("seat:1", "seat:2"))
	require.Equal(t, result.Output, c.fetchJob(identity, result.JobID, 1).Result.Output)
}

func TestCommandsAreRefusedWhileEverySeatIsDown(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	inputPath := c.writeInput(1)
	c.submit("device", inputPath).requireExitCode(t, 0)
	require.NoError(t, c.Kill(c.ListNames(localcluster.RoleSeat)...))

	refused := c.submit("device", "--timeout", "1s", "--job-id", "owner0/device/1", inputPath).requireExitCode(t, 75)
	require.Equal(t, "owner0/device/1", refused.parseJob(t).JobID)
	require.Contains(t, refused.stderr, "nothing was signed")
	runCommand(c.ctx, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "reader", "--timeout", "1s", "owner0/device/1").requireExitCode(t, 75)
}
