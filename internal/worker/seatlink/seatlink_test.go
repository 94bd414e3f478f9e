package seatlink

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

func listMessages() []Message {
	request := &record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "plate-read"}
	endpoint := record.Endpoint{Worker: record.WorkerID{Owner: 2, Index: 3}, Address: "127.0.0.1:9000"}
	task := Task{Request: request, DeviceKey: &record.PublicKey{1}, Relay: &endpoint, Replicas: []record.Endpoint{endpoint}, Runs: true}
	return []Message{
		&Status{Address: endpoint.Address, Slots: 8, Draining: true},
		&Report{Kind: ReportOutput, Output: make([]byte, record.MaxOutputBytes)},
		&Report{Kind: ReportDecline},
		&Report{Kind: ReportInput, InputState: payload.InputPresent},
		&Heartbeat{Arrivals: make([]record.Digest, MaxArrivals)},
		&TaskRequest{RequestDigests: make([]record.Digest, MaxRequestedTasks)},
		&Update{Confirmations: []Confirmation{{Relay: endpoint.Worker}}},
		&Update{Snapshot: true, LoggedState: payload.WorkerUp, Tasks: []Task{task}, Ended: []record.Digest{{2}}},
		&Peers{Endpoints: []record.Endpoint{{Address: "192.0.2.1:7000"}}},
		&Refusal{Reason: "not enrolled"},
	}
}

func TestEachMessageTravelsInOneDirection(t *testing.T) {
	left, right := net.Pipe()
	sender, receiver := transport.NewConn(left, record.PublicKey{}), transport.NewConn(right, record.PublicKey{})
	defer sender.Close()
	for _, message := range listMessages() {
		expectedSide, otherSide := ReceiveFromWorker, ReceiveFromSeat
		if message.getKind() >= kindUpdate {
			expectedSide, otherSide = otherSide, expectedSide
		}
		Send(sender, message, 0)
		Send(sender, message, 0)
		received, err := expectedSide(receiver)
		require.NoError(t, err)
		require.Equal(t, message, received)
		_, err = otherSide(receiver)
		require.ErrorContains(t, err, "frame has kind")
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range listMessages() {
		f.Add(message.getKind(), codec.Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		if message, err := decodeMessage(kind, body); err == nil {
			require.Equal(t, body, codec.Append(nil, message))
		}
	})
}
