package worker_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// serveCarrier gives a worker the directory of the fleet of m, and logs nothing.
func (m *member) serveCarrier(ctx context.Context, conn *transport.Conn) {
	select {
	case <-m.fleetStarted:
	case <-ctx.Done():
		return
	}
	update := relayprotocol.DirectoryUpdate{IsFirst: true}
	view := relayprotocol.View{View: placement.View{Seat: m.Endpoint.Worker.Owner}}
	for owner, other := range m.fleet {
		if update.Workers = append(update.Workers, relayprotocol.WorkerState{Endpoint: other.Endpoint}); !other.isListedAsDown {
			view.Owners[owner] = placement.OwnerView{Slots: 4, Workers: []placement.WorkerView{{Slots: 4}}}
		}
	}
	_ = conn.Send(relayprotocol.KindClock, codec.Append(nil, new(relayprotocol.Clock)))
	_ = conn.Send(relayprotocol.KindDeviceKeys, codec.Append(nil, &relayprotocol.DeviceKeys{Keys: []relayprotocol.DeviceKey{{Name: "camera", Key: record.GetPublicKey(deviceKey)}}}))
	_ = conn.Send(relayprotocol.KindDirectory, codec.Append(nil, &update))
	_ = conn.Send(relayprotocol.KindView, codec.Append(nil, &view))
	if m.closesCarrier {
		_ = conn.Flush(ctx)
		return
	}
	conn.EnableKeepalive(relayprotocol.KeepaliveInterval, 0)
	go func() {
		for timeMs := uint64(1); precisetimer.SleepUnlessCanceled(ctx, time.Second) && conn.Err() == nil; timeMs++ {
			_ = conn.Send(relayprotocol.KindDirectory, codec.Append(nil, &relayprotocol.DirectoryUpdate{TimeMs: timeMs}))
		}
	}()
	for {
		if _, _, err := conn.Receive(1 << 20); err != nil {
			return
		}
	}
}

// dialChannel needs fake time, in which the sleep lets the directories arrive.
func (d *device) dialChannel(t *testing.T, relay *member) *upload.DeviceChannel {
	time.Sleep(time.Second)
	channel, err := upload.DialChannel(t.Context(), d.Network, &relay.Endpoint)
	require.NoError(t, err)
	t.Cleanup(channel.Close)
	return channel
}

// newSubmission returns the request of j, with an authorization for relay.
func (j *job) newSubmission(tag uint32, relay *member) []byte {
	id := consortium.Manifest.ID()
	return codec.Append(nil, &relayprotocol.DeviceMessage{
		Kind: relayprotocol.DeviceSubmit, Tag: tag,
		Request:       record.SignedRequest{Request: *j.Request, Signature: id.Sign(deviceKey, &record.Submission{RequestDigest: j.RequestDigest})},
		Authorization: new(id.Sign(deviceKey, &upload.Authorization{WorkerKey: relay.TLSKey})),
	})
}

// submitPaused sends j to relay with about a third of its input, and waits until replicas have a part of that.
func (d *device) submitPaused(t *testing.T, j *job, relay *member, replicas ...*member) *upload.DeviceChannel {
	channel := d.dialChannel(t, relay)
	channel.AddMessage(j.newSubmission(1, relay))
	channel.AddInput(1, j.RequestDigest, j.input, false)
	d.PauseAfter(len(j.input) / 3)
	go func() {
		for err := error(nil); err == nil && channel.HasFrames(); {
			_, err = channel.Write()
		}
	}()
	for _, m := range replicas {
		workertest.WaitUntil(t, "the replica has a part", func() bool { return m.GetStats().InputBytesReceived > 0 })
	}
	return channel
}

// listAt makes each seat list the task that its worker has from the relay.
func (j *job) listAt(members ...*member) {
	for _, m := range members {
		m.sendTask(j, true)
	}
}
