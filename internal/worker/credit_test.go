package worker_test

import (
	"context"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// A rival's relay offers runs that take 1 s, and logs none. The worker has 2 slots, and so a credit of 2 s.
func TestUnloggedRunsStayWithinTheCredit(t *testing.T) {
	const runTime, inputBytes = time.Second, 16 << 10
	for name, test := range map[string]struct {
		inputCostMsPerMiB uint16
		costMs            uint32
		offerInterval     time.Duration
		isReleased        bool
		maxRunCount       int32
	}{
		"input cost":            {inputCostMsPerMiB: 64_000, costMs: 10, maxRunCount: 2},
		"released at its start": {costMs: 1000, offerInterval: 100 * time.Millisecond, isReleased: true, maxRunCount: 3},
		"cost too low":          {costMs: 10, offerInterval: runTime, maxRunCount: 3},
		"burst of those":        {costMs: 10, maxRunCount: 5},
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			sized := testconsortium.New(func(definition *manifest.Definition) {
				for index := range definition.Kernels {
					definition.Kernels[index].MinCostMs, definition.Kernels[index].InputCostMsPerMiB = 0, test.inputCostMsPerMiB
				}
			}).Manifest
			var runCount atomic.Int32
			fleet := startFleet(t, 2, func(_ int, m *member) {
				m.Config.Manifest, m.Config.Slots = sized, 2
				m.Options.Runner = workertest.RunnerFunc(func(ctx context.Context, _ kernel.Job) ([]byte, error) {
					runCount.Add(1)
					time.Sleep(runTime) // As a user's kernel does, which is worth its start.
					return []byte("output"), ctx.Err()
				})
			})
			time.Sleep(time.Second)
			fleet[1].Kill()
			rival, target := newPeer(t, fleet[1].Config.Key), &fleet[0].Endpoint
			for range 50 {
				j := newJob(1, inputBytes, nil)
				j.Request.CostMs = test.costMs
				message := relayprotocol.PeerMessage{Kind: relayprotocol.PeerOffer, RequestDigest: sized.ID().Hash(j.Request), Request: j.Request, Replicas: []record.WorkerID{target.Worker}, MayQueue: true}
				rival.SendMessage(target, codec.Append(nil, &message))
				rival.StartPush(upload.Push{Peer: target, RequestDigest: message.RequestDigest, Input: upload.WrapBuffer(j.input)}, nil)
				if time.Sleep(time.Millisecond); test.isReleased {
					message.Kind = relayprotocol.PeerRelease
					rival.SendMessage(target, codec.Append(nil, &message))
				}
				time.Sleep(test.offerInterval)
			}
			time.Sleep(time.Minute)
			require.GreaterOrEqual(t, runCount.Load(), int32(2))
			require.LessOrEqual(t, runCount.Load(), test.maxRunCount)
		})
	}
}

// The runs become overruns, so each waiting one gets a slot and is deferred before any has ended.
func TestDeferredRunsStayWithinTheCredit(t *testing.T) {
	t.Parallel()
	const offerCount = 16
	bundle, err := userkernel.Load("../userkernel/testdata/shell")
	require.NoError(t, err)
	bundle.MaxCostMs = 10_000
	pinned := testconsortium.New(func(definition *manifest.Definition) { userkernel.PinBundles(definition, []*userkernel.Bundle{bundle}) }).Manifest
	fleet := startFleet(t, 2, func(_ int, m *member) {
		m.Config.Manifest, m.Config.Slots, m.Config.Kernels.Directory, m.Options.Runner = pinned, 1, "../userkernel/testdata", nil
	})
	fleet[1].Kill()
	rival, target := newPeer(t, fleet[1].Config.Key), fleet[0]
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for range offerCount {
		j := newJob(1, len("sleep 2"), nil)
		j.input = []byte("sleep 2")
		j.Request.Kernel, j.Request.CostMs, j.Request.InputDigest = "shell", 50, sha256.Sum256(j.input)
		message := relayprotocol.PeerMessage{Kind: relayprotocol.PeerOffer, RequestDigest: pinned.ID().Hash(j.Request), Request: j.Request, Replicas: []record.WorkerID{target.Endpoint.Worker}, MayQueue: true}
		// The repetition keeps the run from expiring, and covers an offer that precedes the worker's directory.
		senders.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Second) {
				rival.SendMessage(&target.Endpoint, codec.Append(nil, &message))
				rival.StartPush(upload.Push{Peer: &target.Endpoint, RequestDigest: message.RequestDigest, Input: upload.WrapBuffer(j.input)}, nil)
			}
		})
	}
	workertest.WaitUntil(t, "each started run has ended, or too many have completed", func() bool {
		stats := target.GetStats()
		return stats.RunsCompleted > 2 || stats.RunsCompleted > 0 && stats.RunsCompleted+stats.RunsCanceled == stats.RunsStarted
	})
	require.LessOrEqual(t, target.GetStats().RunsCompleted, uint64(2))
}

// The log's assignment pays for the first run only.
func TestRunThatTheLogHasWithdrawnNeedsCreditToStartAgain(t *testing.T) {
	workertest.RunSubtestInFakeTime(t, "spent credit", func(t *testing.T) {
		var runCount atomic.Int32
		fleet := startFleet(t, 2, func(_ int, m *member) {
			m.Config.Slots = 1
			m.Options.Runner = workertest.RunnerFunc(func(ctx context.Context, _ kernel.Job) ([]byte, error) {
				runCount.Add(1)
				time.Sleep(time.Second)
				return []byte("output"), ctx.Err()
			})
		})
		time.Sleep(time.Second)
		fleet[1].Kill()
		rival, target := newPeer(t, fleet[1].Config.Key), fleet[0]
		offerJob := func(j *job) {
			rival.SendMessage(&target.Endpoint, codec.Append(nil, &relayprotocol.PeerMessage{
				Kind: relayprotocol.PeerOffer, RequestDigest: j.RequestDigest, Request: j.Request, Replicas: []record.WorkerID{target.Endpoint.Worker}, MayQueue: true,
			}))
			rival.StartPush(upload.Push{Peer: &target.Endpoint, RequestDigest: j.RequestDigest, Input: upload.WrapBuffer(j.input)}, nil)
		}
		unlogged, logged := newJob(1, inlineBytes, nil), newJob(1, inlineBytes, fleet[1], target)
		unlogged.Request.CostMs = 2000
		unlogged.RequestDigest = consortium.Manifest.ID().Hash(unlogged.Request)
		offerJob(unlogged)
		time.Sleep(2 * time.Second)
		target.sendTask(logged, true)
		offerJob(logged)
		time.Sleep(500 * time.Millisecond)
		require.EqualValues(t, 2, runCount.Load())

		logged.Replicas = nil
		target.sendTask(logged, false)
		time.Sleep(time.Second)
		offerJob(logged)
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, runCount.Load())
	})
}
