package relayprotocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

func FuzzDeviceMessages(f *testing.F) {
	relays := relayprotocol.RelayList{{Address: "127.0.0.1:1"}}
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "plate-read"}
	f.Add(codec.Append(nil, &relayprotocol.DeviceMessage{Kind: relayprotocol.DeviceSubmit, Request: record.SignedRequest{Request: request}, Authorization: new(record.Signature)}))
	f.Add(codec.Append(nil, &relayprotocol.Notice{Kind: relayprotocol.NoticeGreeting, Siblings: relays}))
	f.Add(codec.Append(nil, &relayprotocol.RelayQuery{Owner: 6, Seed: 9}))
	f.Add(codec.Append(nil, &relays))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []codec.Value{new(relayprotocol.DeviceMessage), new(relayprotocol.Notice), new(relayprotocol.RelayQuery), new(relayprotocol.RelayList)} {
			if codec.Decode(data, value) == nil {
				require.Equal(t, data, codec.Append(nil, value))
			}
		}
	})
}

func TestSeedsSelectEveryWorkerOfALargeFleetEqually(t *testing.T) {
	require.Empty(t, relayprotocol.SelectRelays(nil, 5))
	workers, counts := make([]record.Endpoint, 100), map[record.Endpoint]int{}
	for index := range workers {
		workers[index].Worker.Index = uint16(index)
	}
	for seed := range uint32(len(workers)) {
		for _, relay := range relayprotocol.SelectRelays(workers, seed) {
			counts[relay]++
		}
	}
	for _, worker := range workers {
		require.Equal(t, relayprotocol.MaxListedRelays, counts[worker])
	}
}
