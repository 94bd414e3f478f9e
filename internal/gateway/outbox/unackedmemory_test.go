package outbox

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

func TestUnackedJobsLeaveMemoryForOthers(t *testing.T) {
	const memoryBytes, attemptCount = 16 << 20, 32
	input := make([]byte, 1<<20-jobOverheadBytes)
	for name, getLabels := range map[string]func(index int) (deviceName, kernel string){
		"one device": func(index int) (string, string) { return "stalled", fmt.Sprint(index) },
		"one kernel": func(index int) (string, string) { return fmt.Sprint(index), "stalled" },
	} {
		t.Run(name, func(t *testing.T) {
			o := &Outbox{ctx: t.Context(), devices: map[string]*device{}, sendMemoryBytes: memoryBytes}
			o.receiveMemory, o.sendMemory = semaphore.NewWeighted(0), semaphore.NewWeighted(memoryBytes)
			loadJob := func(deviceName, kernel string) (*Job, bool) {
				job := &Job{device: o.getDevice(deviceName), input: input, entry: entry{kernel: kernel, inputBytes: uint32(len(input))}}
				isLoaded, err := job.loadInput(false)
				require.NoError(t, err)
				return job, isLoaded
			}
			for index := range attemptCount {
				loadJob(getLabels(index))
			}
			for sequence := range uint64(memoryBytes / 4 >> 20) {
				job, isLoaded := loadJob("other", "other")
				require.True(t, isLoaded, "after %d acked jobs", sequence)
				job.isUnacked = true
				job.device.recordAnswer(job, sequence+1)
			}
		})
	}
}

func TestTwoStalledKernelsLeaveMemoryForOthers(t *testing.T) {
	const memoryBytes = 16 << 20
	o := &Outbox{ctx: t.Context(), devices: map[string]*device{}, sendMemory: semaphore.NewWeighted(memoryBytes), sendMemoryBytes: memoryBytes}
	reserveMemory := func(deviceName, kernel string) bool {
		return (&Job{device: o.getDevice(deviceName)}).reserveMemory(kernelKey{name: kernel}, 1<<20, false)
	}
	for index := range 32 {
		reserveMemory(fmt.Sprint(index), fmt.Sprint(index%2))
	}
	var violation error
	if !reserveMemory("other", "other") {
		violation = fmt.Errorf("the unacked jobs of two kernels hold all %d bytes", memoryBytes)
	}
	knownbug.ExpectFailure(t, "TI7", violation)
}

// The SDK acks no job behind a refused job of its device, whatever its kernel.
func TestOneStalledKernelLeavesMemoryForOthers(t *testing.T) {
	const memoryBytes = 16 << 20
	input := make([]byte, 1<<20-jobOverheadBytes)
	for name, backlogs := range map[string][2]entry{
		"jobs behind a refused job":    {{kernel: "healthy"}, {kernel: "healthy"}},
		"default and explicit version": {{kernel: "stalled"}, {kernel: "stalled", kernelVersion: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			o := &Outbox{ctx: t.Context(), devices: map[string]*device{}, sendMemoryBytes: memoryBytes}
			o.receiveMemory, o.sendMemory = semaphore.NewWeighted(0), semaphore.NewWeighted(memoryBytes)
			loadJob := func(deviceName string, stored entry) bool {
				stored.inputBytes = uint32(len(input))
				isLoaded, err := (&Job{device: o.getDevice(deviceName), input: input, entry: stored}).loadInput(false)
				require.NoError(t, err)
				return isLoaded
			}
			for index, backlog := range backlogs {
				require.True(t, loadJob(fmt.Sprint(index), entry{kernel: "stalled"}))
				for range memoryBytes >> 20 {
					loadJob(fmt.Sprint(index), backlog)
				}
			}
			var violation error
			if !loadJob("other", entry{kernel: "healthy"}) {
				violation = fmt.Errorf("two devices of one stalled kernel leave a healthy kernel none of %d bytes", memoryBytes)
			}
			knownbug.ExpectFailure(t, "TN1", violation)
		})
	}
}
