package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

func FuzzDecodeStoredEnds(f *testing.F) {
	request := &record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "damage-check", KernelVersion: 1, CostMs: 50, InputBytes: 1}
	endpoint := record.Endpoint{Address: "127.0.0.1:1"}
	seed := storedEnds{{Job: &scheduler.Job{Request: request, Relay: &endpoint, Replicas: []record.Endpoint{endpoint}}, endedAt: time.UnixMilli(1)}}
	require.NoError(f, codec.Validate(&seed))
	f.Add(codec.Append(nil, &seed))
	f.Fuzz(func(t *testing.T, content []byte) {
		if ends := new(storedEnds); codec.Decode(content, ends) == nil {
			require.Equal(t, content, codec.Append(nil, ends))
		}
	})
}
