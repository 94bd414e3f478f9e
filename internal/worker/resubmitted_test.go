package worker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// A relay has logged the job and died before the ack. The own seat lists and ends the task while the device uploads to the next relay,
// which needs the input before it asks the log.
func TestUploadToARelayOutlastsTheEndOfItsListedTask(t *testing.T) {
	for name, endTask := range map[string]func(*member, *job){
		"update":   (*member).endTask,
		"snapshot": func(m *member, j *job) { m.restartSeat(j) },
	} {
		t.Run(name, func(t *testing.T) {
			workertest.RunInFakeTime(t, func(t *testing.T) {
				fleet, device := startFleet(t, 3), newDevice(t)
				relay := fleet[0]
				j := newJob(0, 1<<20, relay, fleet...)
				channel := device.submitPaused(t, j, relay, fleet[1:]...)
				j.listAt(relay)
				time.Sleep(100 * time.Millisecond)
				endTask(relay, j)
				time.Sleep(time.Second)
				device.Resume()

				var event upload.ChannelEvent
				for !event.IsFinal {
					var err error
					event, err = channel.Receive()
					require.NoError(t, err)
				}
				require.NoError(t, event.Err)
				time.Sleep(time.Minute)
				relay.waitForMemory(0)
			})
		})
	}
}
