package worker_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSuccessorPullsNoInputOfTheReplacedOwner(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const replacedOwner, keptOwner = 6, 5
		current, pullerKey := testconsortium.New(), testconsortium.DeriveKey("puller")
		holder := startFleet(t, 1, func(_ int, m *member) {
			server := transport.NewServer(current.TLSKeys[0])
			server.Handle(seatlink.Protocol, m.serveWorker)
			server.Handle(relayprotocol.SeatProtocol, func(ctx context.Context, conn *transport.Conn) {
				var update relayprotocol.DirectoryUpdate
				for _, owner := range []record.Owner{replacedOwner, keptOwner} {
					endpoint := record.Endpoint{Worker: record.WorkerID{Owner: owner}, Address: "127.0.0.1:1", TLSKey: record.GetPublicKey(pullerKey)}
					update.Workers = append(update.Workers, relayprotocol.WorkerState{Endpoint: endpoint})
				}
				_ = conn.Send(relayprotocol.KindDirectory, codec.Append(nil, &update))
				conn.EnableKeepalive(relayprotocol.KeepaliveInterval, 0)
				<-ctx.Done()
			})
			m.Config.Manifest, m.Config.SeatAddress = current.Manifest, workertest.Serve(t, server)
		})[0]
		device, puller := newDevice(t), newPeer(t, pullerKey)
		runJob := func(owner record.Owner) *job {
			j := newJob(owner, inlineBytes, nil, holder)
			j.Relay = &record.Endpoint{Worker: record.WorkerID{Owner: owner}, Address: "127.0.0.1:1", TLSKey: record.PublicKey{1}}
			device.requireUpload(j.assignTo(holder), holder)
			j.requireOutputs(holder)
			holder.endTask(j)
			synctest.Wait()
			return j
		}
		pullInput := func(j *job) error {
			time.Sleep(time.Second)
			return puller.pullInput(j, holder)
		}
		replacedJob, keptJob := runJob(replacedOwner), runJob(keptOwner)

		// The seat states an epoch whose proof the worker lacks.
		holder.mutex.Lock()
		holder.sendLocked(seatlink.Update{Epoch: 1})
		holder.mutex.Unlock()
		require.ErrorIs(t, pullInput(replacedJob), upload.ErrNoRoom)

		current.Enact(nil, testconsortium.ReplaceOwner(replacedOwner, "successor"))
		require.ErrorIs(t, pullInput(replacedJob), upload.ErrUnknownJob)
		require.NoError(t, pullInput(keptJob))
		require.NoError(t, pullInput(runJob(replacedOwner)), "the successor's own job")
	})
}
