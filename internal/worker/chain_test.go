package worker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// inputFilter returns what a Byzantine worker sends in place of input. A shorter result is never completed.
type inputFilter func(input []byte) []byte

func withholdInput([]byte) []byte { return nil }

// filteringSender sends content in place of every input.
type filteringSender struct {
	worker.Sender
	content []byte
}

func (s *filteringSender) StartPush(request *record.Request, push upload.Push, done func(error)) *upload.Transfer {
	push.Input = upload.NewBuffer(int(request.InputBytes))
	if push.Input.Append(s.content); push.Input.IsInline() && !push.Input.IsComplete() {
		return nil
	}
	return s.Sender.StartPush(request, push, done)
}

// startFleetWithLiar assigns a job to three workers, of which the first is its relay.
func startFleetWithLiar(t *testing.T, liarIndex, inputBytes int, filter inputFilter) ([]*member, *job) {
	j := newJob(0, inputBytes, nil)
	fleet := startFleet(t, 3, func(index int, m *member) {
		if j.Replicas = append(j.Replicas, m.Endpoint); index == liarIndex {
			m.Options.WrapSender = func(inner worker.Sender) worker.Sender { return &filteringSender{inner, filter(j.input)} }
		}
	})
	j.Relay = &fleet[0].Endpoint
	return fleet, j.assignTo(fleet...)
}

// submitThroughLiars has a relay and two replicas, either of which would forward through filter. The device has sent a third of the input.
func submitThroughLiars(t *testing.T, filter inputFilter) (fleet []*member, j *job, d *device, receiver *member) {
	j, d = newJob(0, streamedBytes, nil), newDevice(t)
	fleet = startFleet(t, 3, func(index int, m *member) {
		if j.Replicas = append(j.Replicas, m.Endpoint); index > 0 {
			m.Options.WrapSender = func(inner worker.Sender) worker.Sender { return &filteringSender{inner, filter(j.input)} }
		}
	})
	j.Relay = &fleet[0].Endpoint
	d.submitPaused(t, j, fleet[0])
	workertest.WaitUntil(t, "a replica forwards", func() bool { return fleet[1].GetStats().Pushes+fleet[2].GetStats().Pushes > 0 })
	j.listAt(fleet...)
	return fleet, j, d, fleet[1+fleet[1].GetStats().Pushes]
}

func TestRelayFeedsOnlyTheForwarder(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		for _, firstReplica := range []int{0, 1} {
			d := newDevice(t)
			fleet := startFleet(t, firstReplica+3, func(index int, m *member) { m.isListedAsDown = index < firstReplica })
			j := newJob(0, streamedBytes, fleet[0], fleet[firstReplica:]...)
			d.submitPaused(t, j, fleet[0], fleet...)
			pushCount := 0
			for _, m := range fleet[1:] {
				pushCount = max(pushCount, int(m.GetStats().Pushes))
			}
			require.Equal(t, []int{1, len(fleet) - 2}, []int{int(fleet[0].GetStats().Pushes), pushCount})
			j.listAt(fleet...)
			d.Resume()
			j.requireOutputs(fleet[firstReplica:]...)
		}
	})
}

func TestRelayBypassesFaultyForwarder(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]inputFilter{
		"offer without bytes": withholdInput,
		"corrupt last byte":   corruptInput,
		"missing last byte":   func(input []byte) []byte { return input[:len(input)-1] },
		"corrupt half":        func(input []byte) []byte { return corruptInput(input[:len(input)/2]) },
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			fleet, j, d, _ := submitThroughLiars(t, filter)
			d.Resume()
			j.requireOutputs(fleet...)
			require.EqualValues(t, 1, fleet[0].GetStats().Relay.Bypasses)
		})
	}
}

func TestBypassResumesAfterTheForwardedPrefix(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const prefixBytes = 2 << 20
		fleet, j, d, receiver := submitThroughLiars(t, func(input []byte) []byte { return input[:prefixBytes] })
		workertest.WaitUntil(t, "prefix has arrived", func() bool { return receiver.GetStats().InputBytesReceived == prefixBytes })
		d.Resume()
		j.requireOutputs(fleet...)
		require.Less(t, receiver.GetStats().InputBytesReceived, uint64(streamedBytes+prefixBytes/4))
	})
}

func TestOnlyTheRelayCanMakeAReplicaForward(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 4)
		time.Sleep(time.Second) // The directories arrive.
		sendInput := func(j *job, sender int, targets ...*member) (pushCount uint64) {
			result, earlierCount := make(chan error, 1), fleet[1].GetStats().Pushes
			push := upload.Push{Peer: &fleet[1].Endpoint, RequestDigest: j.RequestDigest, Input: upload.WrapBuffer(j.input)}
			for _, target := range targets {
				push.ForwardTo = append(push.ForwardTo, target.Endpoint.Worker)
			}
			newPeer(t, fleet[sender].Config.Key).StartPush(push, func(err error) { result <- err })
			require.NoError(t, <-result)
			return fleet[1].GetStats().Pushes - earlierCount
		}
		assignJob := func() *job { return newJob(0, streamedBytes, fleet[0], fleet[:3]...).assignTo(fleet[1]) }
		require.Zero(t, sendInput(assignJob(), 2, fleet[0]), "from another replica")
		require.EqualValues(t, 2, sendInput(assignJob(), 0, fleet[0], fleet[2], fleet[3]), "two copies at most")
		j := assignJob()
		require.EqualValues(t, 1, sendInput(j, 0, fleet[2]))
		require.Zero(t, sendInput(j, 0, fleet[3]), "a new list without the bytes")
	})
}

func TestPullsOfOneOwnerExhaustOnlyItsOwnBudget(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const inputBytes = 16 << 20
		fleet, d := startFleet(t, 3), newDevice(t)
		greedy, honest := newPeer(t, fleet[1].Config.Key), newPeer(t, fleet[2].Config.Key)
		var jobs []*job
		for range 6 {
			jobs = append(jobs, newJob(0, inputBytes, nil, fleet...).assignTo(fleet[0]))
			d.requireUpload(jobs[len(jobs)-1], fleet[0])
		}
		for _, j := range jobs[:4] {
			require.NoError(t, greedy.pullInput(j, fleet[0]))
		}
		require.ErrorIs(t, errors.Join(greedy.pullInput(jobs[4], fleet[0]), greedy.pullInput(jobs[5], fleet[0])), upload.ErrNoInput)
		require.NoError(t, honest.pullInput(jobs[5], fleet[0]))
	})
}
