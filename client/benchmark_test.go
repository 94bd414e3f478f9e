package client_test

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

// BenchmarkJobs pushes jobs of 1 KB through the SDK, TLS, the device API and the upload protocol. The
// log and the workers are fakes in the same process, and bound the rate: use it for its profile.
func BenchmarkJobs(b *testing.B) {
	const deviceCount, maxOpenJobs = 10_000, 8192
	f := &fixture{Consortium: deviceapitest.Start(b), t: b}
	f.client = f.newClient(client.Options{ConnectionsPerSeat: 4})
	devices := make([]*client.Device, deviceCount)
	for index := range devices {
		devices[index] = f.newDevice(f.client, record.Owner(index%record.OwnerCount), fmt.Sprint("camera-", index))
	}
	var jobCount, failureCount atomic.Uint64
	slots := make(chan struct{}, maxOpenJobs)
	observer := func(event client.Event) {
		if event.Kind == client.EventError {
			failureCount.Add(1)
		}
		if event.Kind == client.EventOutcome || event.Kind == client.EventError {
			<-slots
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			slots <- struct{}{}
			index, input := jobCount.Add(1), make([]byte, 1000)
			binary.BigEndian.PutUint64(input, index)
			if _, err := devices[index%deviceCount].Start(client.Job{Kernel: "cold-chain", Cost: client.ZeroCost, Input: input, Observer: observer}); err != nil {
				observer(client.Event{Kind: client.EventError})
			}
		}
	})
	for range maxOpenJobs {
		slots <- struct{}{}
	}
	require.Zero(b, failureCount.Load())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
	b.ReportMetric(float64(f.client.GetStats().Submissions)/float64(b.N), "submissions/job")
}
