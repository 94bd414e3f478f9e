package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

// relayedDevice has a client of its own, whose counters show which way its jobs took.
type relayedDevice struct {
	*client.Device
	cluster *testCluster
	client  *client.Client
}

func (c *testCluster) openRelayedDevice(identity client.Identity) *relayedDevice {
	own := client.New(c.Manifest, client.Options{})
	c.t.Cleanup(own.Close)
	device, err := own.NewDevice(identity)
	require.NoError(c.t, err)
	return &relayedDevice{device, c, own}
}

// runThroughRelay repeats job until no seat has had a query for it. A device learns its relay from its first job, and
// turns to the seats whenever a busy machine delays the relay.
func (d *relayedDevice) runThroughRelay(job client.Job) (ack *record.Ack, result *client.Result) {
	t, ctx := d.cluster.t, d.cluster.ctx
	t.Helper()
	waitUntil(ctx, t, func() error {
		before := d.client.GetStats()
		handle, err := d.Submit(ctx, job)
		require.NoError(t, err)
		ack, _ = handle.WaitAck(ctx)
		result, err = handle.Collect(ctx)
		require.NoError(t, err)
		requireCorrect(t, job, result)
		if after := d.client.GetStats(); after.RelayedAcks == before.RelayedAcks || after.Collections > before.Collections || after.Uploads > before.Uploads+1 {
			return errors.New("the job needed a seat or a second upload")
		}
		return nil
	})
	return ack, result
}

func TestJobsRunThroughARelay(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 14, Slots: 2, EditWorker: localcluster.EnableKeptInputs})
	_, identity := c.enrollDevice(3, "camera")
	device, reader := c.openRelayedDevice(identity), c.enrollReader(3, "claims")
	for _, job := range []client.Job{newJob(1), newLargeJob(2)} {
		ack, result := device.runThroughRelay(job)
		require.EqualValues(t, 3, ack.Record.Relay.Worker.Owner)
		c.requireInput(reader, &result.Certificate.Request, job.Input)
	}
	require.NotZero(t, c.readCounter(3, "tallyport_seat_worker_confirmations_total"))

	// A client that starts at sequence 1 learns its relay, and its head, from the seats.
	previous, _ := device.runThroughRelay(newJob(3))
	restarted := c.openRelayedDevice(identity)
	ack, _ := restarted.runThroughRelay(newJob(4))
	require.Greater(t, ack.Record.Request.JobID.Sequence, previous.Record.Request.JobID.Sequence)
	// The first client now sends its relay a request whose sequence is used.
	require.Greater(t, c.runJob(device.Device, 5).JobID.Sequence, ack.Record.Request.JobID.Sequence)
	require.NotZero(t, device.client.GetStats().RelayFailovers)

	endpoint, err := c.NewOperatorClient(3)
	require.NoError(t, err)
	_, err = endpoint.Enroll(c.ctx, operator.EnrollRequest{Role: record.RoleDevice, Entries: []operator.Entry{{Name: "camera"}}, Revoke: true})
	require.NoError(t, err)
	_, err = restarted.Run(c.ctx, newJob(6))
	require.ErrorIs(t, err, client.ErrUnauthorized)
}

// Five runs of 400 ms exceed the credit of one slot, so the proofs from the relay must refill it.
func TestRelayAndReplicaWorkWithoutTheirSeats(t *testing.T) {
	for name, stopSeats := range map[string]func(*localcluster.Cluster, ...string) error{"killed": (*localcluster.Cluster).Kill, "paused": (*localcluster.Cluster).Pause} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Spec{WorkerCount: 5, Slots: 1})
			_, identity := c.enrollDevice(0, "camera")
			device := c.openRelayedDevice(identity)
			device.runThroughRelay(newJob(1))
			require.NoError(t, stopSeats(c.Cluster, c.ListNames(localcluster.RoleSeat, 0, 1)...))
			job := newLargeJob(2)
			job.Cost = 400 * time.Millisecond
			for voteCounts := [record.OwnerCount]int{}; min(voteCounts[0], voteCounts[1]) < 5; {
				ack, result := device.runThroughRelay(job)
				require.Greater(t, ack.Record.EntrySeat, record.Owner(1))
				for _, signed := range result.Certificate.Votes {
					voteCounts[signed.Vote.Worker.Owner]++
				}
			}
		})
	}
}

func TestDeviceKeepsItsOrderWhenItsRelayFails(t *testing.T) {
	for name, stopRelay := range map[string]func(*localcluster.Cluster, ...string) error{"killed": (*localcluster.Cluster).Kill, "paused": (*localcluster.Cluster).Pause} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Spec{WorkerCount: 14, Slots: 2})
			_, identity := c.enrollDevice(0, "camera")
			device := c.openRelayedDevice(identity)
			first, _ := device.runThroughRelay(newJob(0))
			jobs := slices.Repeat([]client.Job{newJob(1), newLargeJob(2), newJob(3)}, 6)
			var handles []*client.Handle
			for index, job := range jobs {
				handle, err := device.Start(job)
				require.NoError(t, err)
				if handles = append(handles, handle); index == len(jobs)/2 {
					require.NoError(t, stopRelay(c.Cluster, c.ListNames(localcluster.RoleWorker, 0)[first.Record.Relay.Worker.Index]))
				}
				time.Sleep(2 * time.Millisecond) // The jobs are then in different states.
			}
			for index, handle := range handles {
				result, err := handle.Collect(c.ctx)
				require.NoError(t, err)
				requireCorrect(t, jobs[index], result)
				require.Equal(t, first.Record.Request.JobID.Sequence+uint64(index)+1, result.JobID.Sequence)
			}
			next, _ := device.runThroughRelay(newJob(4))
			require.NotEqual(t, first.Record.Relay.Worker, next.Record.Relay.Worker)
		})
	}
}

// The bursts queue for slots, so the device's relay has a delay, and its idle sibling has none.
func TestDeviceMovesToAFasterRelayInOrder(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 8, Slots: 1})
	_, identity := c.enrollDevice(0, "camera")
	device, job := c.openRelayedDevice(identity), newJob(1)
	first, _ := device.runThroughRelay(job)
	sequence, relays := first.Record.Request.JobID.Sequence, map[record.WorkerID]bool{}
	job.Cost = 60 * time.Millisecond
	for len(relays) < 2 || device.client.GetStats().RelayMoves == 0 {
		var handles []*client.Handle
		for range 12 {
			handle, err := device.Start(job)
			require.NoError(t, err)
			handles = append(handles, handle)
			time.Sleep(10 * time.Millisecond)
		}
		for _, handle := range handles {
			result, err := handle.Collect(c.ctx)
			require.NoError(t, err)
			requireCorrect(t, job, result)
			sequence++
			require.Equal(t, sequence, result.JobID.Sequence)
			if ack, _ := handle.WaitAck(c.ctx); ack.Record.Relay != nil {
				relays[ack.Record.Relay.Worker] = true
			}
		}
	}
}
