package worker_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// peer is a worker's upload node under a test's control. It refuses every input, and counts them.
type peer struct {
	*upload.Node
	offerCount atomic.Int32
}

func (p *peer) HandleOffer(offer *upload.Offer) {
	p.offerCount.Add(1)
	offer.Finish(upload.ErrNoRoom)
}
func (*peer) HandleInput(*upload.Offer, error)                 {}
func (*peer) HandlePull(record.Digest, record.PublicKey) error { return upload.ErrNoInput }

func newPeer(t *testing.T, key ed25519.PrivateKey) *peer {
	p := new(peer)
	options := upload.ClientOptions{Network: workertest.GetNetwork(t), StallTimeout: workertest.Timeout}
	p.Node = upload.NewNode(upload.NodeOptions{
		ClientOptions: options, Key: key, Handler: p, ReceivedBytes: new(atomic.Uint64),
		HandleMessage: func(record.PublicKey, []byte) error { return nil },
	})
	t.Cleanup(p.Close)
	return p
}

func (p *peer) pullInput(j *job, holder *member) error {
	result := make(chan error, 1)
	p.Pull(&holder.Endpoint, j.RequestDigest, func(err error) { result <- err })
	return <-result
}

// startStalledPush offers the job's input and never sends a byte.
func (p *peer) startStalledPush(j *job, target *member) <-chan error {
	result := make(chan error, 1)
	p.StartPush(upload.Push{Peer: &target.Endpoint, RequestDigest: j.RequestDigest, Input: upload.NewBuffer(len(j.input))}, func(err error) { result <- err })
	return result
}

func corruptInput(input []byte) []byte {
	corrupt := bytes.Clone(input)
	corrupt[len(corrupt)-1]++
	return corrupt
}

func TestRelayForwardsEverySize(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, d := startFleet(t, 3), newDevice(t)
		for _, inputBytes := range []int{0, 1, upload.MaxInlineBytes, upload.MaxInlineBytes + 1, 256 << 10, 16 << 20} {
			j := newJob(0, inputBytes, fleet[0], fleet...).assignTo(fleet...)
			d.requireUpload(j, fleet[0])
			j.requireOutputs(fleet...)
			d.requireUpload(j, fleet[0])
			for _, m := range fleet {
				m.endTask(j)
				workertest.WaitUntil(t, "task has ended", func() bool { return m.GetStats().OpenTasks == 0 })
				m.waitForMemory(0)
				require.Len(t, m.listReports(j, seatlink.ReportOutput), 1)
			}
		}
	})
}

func TestRelayThatIsNoReplicaRunsNothing(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 4)
		j := newJob(0, inputBytes, fleet[0], fleet[1:]...).assignTo(fleet...)
		newDevice(t).requireUpload(j, fleet[0])
		j.requireOutputs(fleet[1:]...)
		require.Zero(t, fleet[0].GetStats().RunsStarted)
	})
}

func TestChainStreamsDuringSlowUpload(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, d := startFleet(t, 3), newDevice(t)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...)
		var progress atomic.Int64
		request := j.newUpload(fleet[0])
		request.Progress = func(receivedBytes int) { progress.Store(int64(receivedBytes)) }
		result := d.startPausedUpload(request)
		workertest.WaitUntil(t, "replicas have a part, and the device has progress", func() bool {
			return fleet[1].GetStats().InputBytesReceived > 0 && fleet[2].GetStats().InputBytesReceived > 0 &&
				progress.Load() > 0
		})
		require.Less(t, progress.Load(), int64(streamedBytes/2))
		d.Resume()
		require.NoError(t, <-result)
		require.EqualValues(t, streamedBytes, progress.Load())
		j.requireOutputs(fleet...)
	})
}

func TestLateInlineInputReachesReplicasThatHavePulled(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, d := startFleet(t, 3), newDevice(t)
		j := newJob(0, upload.MaxInlineBytes, fleet[0], fleet...).assignTo(fleet...)
		workertest.WaitUntil(t, "replica has pulled twice, which takes 450 ms", func() bool { return fleet[1].GetStats().Pulls > 1 })
		d.requireUpload(j, fleet[0])
		j.requireOutputs(fleet...)
	})
}

func TestOfferWithoutBytesIsALateInput(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 2)
		j := newJob(0, upload.MaxInlineBytes+1, fleet[0], fleet...).assignTo(fleet...)
		newPeer(t, testconsortium.DeriveKey("unknown")).startStalledPush(j, fleet[0])
		fleet[0].waitForMemory(len(j.input))
		time.Sleep(200 * time.Millisecond)
		require.Zero(t, fleet[0].GetStats().ActiveRuns)
	})
}

func TestDeviceRepeatsBrokenUpload(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 3)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...)
		first := newDevice(t).startPausedUpload(j.newUpload(fleet[0]))
		fleet[1].waitForMemory(streamedBytes)
		newDevice(t).requireUpload(j, fleet[0])
		require.ErrorIs(t, <-first, upload.ErrSuperseded)
		j.requireOutputs(fleet...)
	})
}

func TestPausedAndDeadReplicasDelayNoOther(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 4)
		j := newJob(0, inputBytes, fleet[0], fleet[1:]...).assignTo(fleet...)
		fleet[1].Network.PauseAfter(0)
		fleet[2].Kill()
		newDevice(t).requireUpload(j, fleet[0])
		j.requireOutputs(fleet[3])
		fleet[1].Network.Resume()
		j.requireOutputs(fleet[1])
	})
}

func TestRelayPushesToAddedReplica(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 4)
		j := newJob(0, inputBytes, fleet[0], fleet[:3]...).assignTo(fleet[:3]...)
		newDevice(t).requireUpload(j, fleet[0])
		j.requireOutputs(fleet[:3]...)
		// The added replica has no task yet, so it cannot have pulled.
		j.Replicas = append(slices.Clone(j.Replicas), fleet[3].Endpoint)
		fleet[0].sendTask(j, false)
		workertest.WaitUntil(t, "relay has dialed", func() bool { return fleet[3].GetStats().Connections > 0 })
		j.assignTo(fleet[3]).requireOutputs(fleet[3])
	})
}

func TestRepairedTaskIsPushedOnlyToItsNewReplica(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 4)
		j := newJob(0, inputBytes, fleet[0], fleet[:3]...).assignTo(fleet[:3]...)
		fleet[2].Network.PauseAfter(0)
		newDevice(t).requireUpload(j, fleet[0])
		j.requireOutputs(fleet[1])
		const pushCount = uint64(2)
		workertest.WaitUntil(t, "relay feeds the paused replica", func() bool { return fleet[0].GetStats().Pushes == pushCount })
		// The new replica has no task yet, so it cannot have pulled. The paused one changes its index.
		j.Replicas = []record.Endpoint{fleet[0].Endpoint, fleet[2].Endpoint, fleet[3].Endpoint}
		fleet[0].sendTask(j, true)
		workertest.WaitUntil(t, "relay has dialed", func() bool { return fleet[3].GetStats().Connections > 0 })
		require.Equal(t, pushCount+1, fleet[0].GetStats().Pushes)
		fleet[2].Network.Resume()
		j.assignTo(fleet[3]).requireOutputs(fleet[2], fleet[3])
	})
}

func TestAddedReplicaPullsAfterRelayDied(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 4)
		j := newJob(0, inputBytes, fleet[0], fleet[:3]...).assignTo(fleet[:3]...)
		newDevice(t).requireUpload(j, fleet[0])
		j.requireOutputs(fleet[:3]...)
		fleet[0].Kill()
		j.extendTo(fleet[3], fleet[1], fleet[2])
		j.requireOutputs(fleet[3])
	})
}

func TestOneDirectUploadReachesAllDespiteLyingRelay(t *testing.T) {
	filters := map[string]inputFilter{"withhold": withholdInput, "corrupt": corruptInput}
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		for name, filter := range filters {
			fleet, j := startFleetWithLiar(t, 0, inputBytes, filter)
			d := newDevice(t)
			d.requireUpload(j, fleet[0])
			workertest.WaitUntil(t, name+" took effect", func() bool {
				stats := fleet[1].GetStats()
				return stats.Pulls > 0 && (stats.Mismatches > 0) == (name == "corrupt")
			})
			require.Zero(t, fleet[1].GetStats().RunsStarted+fleet[2].GetStats().RunsStarted)
			d.requireUpload(j, fleet[1])
			j.requireOutputs(fleet...)
		}
	})
}

func TestWrongBytesNeverRun(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet, d := startFleet(t, 2), newDevice(t)
		j := newJob(0, inputBytes, fleet[0], fleet...).assignTo(fleet...)
		for _, input := range [][]byte{corruptInput(j.input), j.input[1:], append(bytes.Clone(j.input), 0), nil} {
			request := j.newUpload(fleet[0])
			request.Input = input
			require.ErrorIs(t, d.Upload(t.Context(), request), upload.ErrMismatch)
		}
		for _, m := range fleet {
			m.waitForMemory(0)
			require.Zero(t, m.GetStats().RunsStarted)
		}
		d.requireUpload(j, fleet[0])
		j.requireOutputs(fleet...)
	})
}

func TestStalledTransfersOfLiarsLeaveHonestOneAlone(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, d := startFleet(t, 3), newDevice(t)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet[:2]...)
		fleet[2].Kill()
		liar, unenrolled := newPeer(t, fleet[2].Config.Key), newPeer(t, testconsortium.DeriveKey("unenrolled"))
		stalled := liar.startStalledPush(j, fleet[1])
		fleet[1].waitForMemory(streamedBytes)
		honest := d.startPausedUpload(j.newUpload(fleet[0]))
		fleet[1].waitForMemory(2 * streamedBytes)

		// Unknown senders displace only each other, with a forged signature too.
		first := unenrolled.startStalledPush(j, fleet[0])
		fleet[0].waitForMemory(2 * streamedBytes)
		for range 8 {
			forged := j.newUpload(fleet[0])
			forged.DeviceKey = testconsortium.DeriveKey("forger")
			newDevice(t).startPausedUpload(forged)
		}
		require.ErrorIs(t, <-first, upload.ErrSuperseded)
		fleet[0].waitForMemory(5 * streamedBytes)

		d.Resume()
		require.NoError(t, <-honest)
		j.requireOutputs(fleet[:2]...)
		require.NoError(t, <-stalled)
		fleet[0].waitForMemory(streamedBytes)
		fleet[1].waitForMemory(streamedBytes)
	})
}

func TestOnlyReplicasAreServed(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 3)
		j := newJob(0, inputBytes, nil, fleet[:2]...).assignTo(fleet[0])
		fleet[1].Kill()
		replica, nonReplica := newPeer(t, fleet[1].Config.Key), newPeer(t, fleet[2].Config.Key)
		require.ErrorIs(t, replica.pullInput(j, fleet[0]), upload.ErrNoInput)
		newDevice(t).requireUpload(j, fleet[0])
		require.ErrorIs(t, nonReplica.pullInput(j, fleet[0]), upload.ErrUnknownJob)
		require.ErrorIs(t, newPeer(t, nil).pullInput(j, fleet[0]), upload.ErrUnknownJob)
		require.Zero(t, fleet[0].GetStats().Pushes)
		workertest.WaitUntil(t, "replica has used up its pulls", func() bool { return replica.pullInput(j, fleet[0]) != nil })
		require.EqualValues(t, 4, fleet[0].GetStats().Pushes)
	})
}

func TestNoForwardLeavesReplicasToDevice(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 2)
		j := newJob(0, inputBytes, fleet[0], fleet...).assignTo(fleet[0])
		request := j.newUpload(fleet[0])
		request.NoForward = true
		require.NoError(t, newDevice(t).Upload(t.Context(), request))
		j.requireOutputs(fleet[0])
		require.Zero(t, fleet[0].GetStats().Pushes)
	})
}

func TestUploadWaitsForItsTask(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, d := startFleet(t, 1)[0], newDevice(t)
		j, unassigned := newJob(0, inlineBytes, m, m), newJob(0, streamedBytes, m, m)
		result := make(chan error, 1)
		d.Start(j.newUpload(m), func(err error) { result <- err })
		workertest.WaitUntil(t, "input has arrived", func() bool { return m.GetStats().InputBytesReceived == inlineBytes })
		j.assignTo(m)
		require.NoError(t, <-result)
		j.requireOutputs(m)

		require.ErrorIs(t, d.Upload(t.Context(), unassigned.newUpload(m)), upload.ErrUnknownJob)
		require.ErrorIs(t, d.Upload(t.Context(), newJob(0, inlineBytes, m, m).newUpload(m)), upload.ErrUnknownJob)
		require.EqualValues(t, 2*inlineBytes, m.GetStats().InputBytesReceived, "a streamed input is not sent before its task")
	})
}

func TestFloodTakesOnlyItsOwnMemory(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const mebibyte, flooder = 1 << 20, record.Owner(6)
		// Each reserve has 1 MiB, and 24 MiB are shared.
		m := startFleet(t, 1, func(_ int, m *member) { m.Config.InputMemoryBytes = 32 * mebibyte })[0]
		for range 100 {
			newJob(flooder, mebibyte/8, nil, m).assignTo(m)
		}
		require.Zero(t, m.GetStats().InputMemoryBytes)
		var stalled []*job
		for count := range 5 {
			stalled = append(stalled, newJob(flooder, 5*mebibyte, nil, m).assignTo(m))
			newDevice(t).startPausedUpload(stalled[count].newUpload(m))
			m.waitForMemory((count + 1) * 5 * mebibyte)
		}
		d, excess := newDevice(t), newJob(flooder, inlineBytes, nil, m).assignTo(m)
		require.ErrorIs(t, d.Upload(t.Context(), excess.newUpload(m)), upload.ErrNoRoom)
		m.waitForReport(excess, seatlink.ReportDecline)

		// The reserve holds one of these, so each evicts the finished one before it.
		for range 3 {
			honest := newJob(1, mebibyte, nil, m).assignTo(m)
			d.requireUpload(honest, m)
			honest.requireOutputs(m)
		}
		m.endTask(stalled[0])
		m.waitForMemory(21 * mebibyte)
		d.requireUpload(excess, m)
		excess.requireOutputs(m)
	})
}
