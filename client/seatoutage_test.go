package client_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
)

func (f *fixture) setSeatLinks(link deviceapitest.Link) {
	for _, seat := range f.Seats {
		f.Network.SetLink(seat.Address, link)
	}
}

// Thousands of devices that dial at this rate stall the seats when those return.
func TestWaitingDeviceDialsRarelyInALongOutage(t *testing.T) {
	// maxDialCount allows one attempt at all seats and relays in 10 s.
	const measuredDuration, maxDialCount = time.Minute, 60
	runWithRelays(t, func(t *testing.T, f *fixture) {
		dialer := &recordingDialer{Dialer: f.Network}
		device := f.newDevice(f.newClientOf(f.Manifest, dialer), 0, "camera")
		f.runJob(device, f.newJob())
		require.Less(t, len(dialer.listAddresses()), maxDialCount)

		f.setSeatLinks(deviceapitest.Link{Down: true})
		f.setRelayLinks(deviceapitest.Link{Down: true})
		jobs := f.startLoad([]*client.Device{device}, 1, time.Minute)
		initialCount := len(dialer.listAddresses())
		time.Sleep(measuredDuration)
		synctest.Wait()
		var violation error
		if dialCount := len(dialer.listAddresses()) - initialCount; dialCount > maxDialCount {
			violation = fmt.Errorf("a device with one job dials %d times in the second minute of an outage; the limit is %d", dialCount, maxDialCount)
		}

		f.setSeatLinks(deviceapitest.Link{})
		f.setRelayLinks(deviceapitest.Link{})
		f.finishLoad(jobs)
		knownbug.ExpectFailure(t, "LI2", violation)
	})
}

// checkUploadDuringSeatOutage takes all seats down from 30 to 50 s of an upload of 37.5 s. Meanwhile the fake relay answers a complete job
// according to verdict. It returns an error if the job fails.
func (f *fixture) checkUploadDuringSeatOutage(verdict intake.Verdict) error {
	f.client = f.newLink(0.128, 0).newClient(client.Options{})
	jobs := f.startSizedLoad([]int{600_000}, 30*time.Second, f.newDevices(1)...)
	f.setSeatLinks(deviceapitest.Link{Down: true})
	f.setAllVerdicts(verdict)
	time.Sleep(20 * time.Second)
	require.Zero(f.t, f.client.GetStats().Acks)
	f.setAllVerdicts(intake.Verdict{})
	f.setSeatLinks(deviceapitest.Link{})
	return f.findFailedJob(jobs)
}

// A real relay refuses a job if only the quorum is lost, and one of an earlier release sends only deviceprotocol.AnswerUnknown if it reaches no seat.
func TestSlowUploadThatEndsWhileTheSeatsAreDownIsCertified(t *testing.T) {
	t.Parallel()
	t.Run("refusal", func(t *testing.T) {
		runWithRelays(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.checkUploadDuringSeatOutage(intake.Verdict{Code: intake.Refused, RetryAfter: time.Second}))
		})
	})
	t.Run("unknown", func(t *testing.T) {
		runWithRelays(t, func(t *testing.T, f *fixture) {
			// The fake relay turns this verdict into deviceprotocol.AnswerUnknown. The device reaches no seat while it applies.
			knownbug.ExpectFailure(t, "SD4", f.checkUploadDuringSeatOutage(intake.Verdict{Code: intake.WrongPrevious}))
		})
	})
}
