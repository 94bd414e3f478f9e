package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

// revokeBusiestRelay takes that relay from the seats' lists. It goes on serving with relayFaults, and listing itself.
func (f *fixture) revokeBusiestRelay(relayFaults relayFaults) *deviceapitest.Relay {
	revoked := f.findBusiestRelay()
	var listed []record.Endpoint
	for _, relay := range f.relays {
		if relay != revoked {
			listed = append(listed, relay.Endpoint)
		}
	}
	for _, seat := range f.Seats {
		seat.SetFaults(faults{StatedRelays: listed})
	}
	relayFaults.IsRevoked = true
	revoked.SetFaults(relayFaults)
	revoked.RequestCount.Store(0)
	return revoked
}

func TestRevokedRelayGetsOnlyTheNextJob(t *testing.T) {
	for name, behavior := range map[string]relayFaults{
		"serving": {},
		"denying": {RewriteAnswer: func(answer *deviceprotocol.Answer) {
			*answer = deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown, Tag: answer.Tag}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				devices := f.newDevices(1)
				f.runJob(devices[0], f.newJob())
				revoked := f.revokeBusiestRelay(behavior)
				f.finishLoad(f.startLoad(devices, 10, time.Second))
				require.LessOrEqual(t, int(revoked.RequestCount.Load()), 1)
				var violation error
				if revoked.RequestCount.Load() > 0 {
					violation = errors.New("the revoked relay got the device's next job")
				}
				knownbug.ExpectFailure(t, "RE4", violation)
			})
		})
	}
}

func TestNextProcessAsksTheSeatsAfterAnAckThatNamesAnotherRelay(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.listDialsOfProcess(directory)
		revoked := f.revokeBusiestRelay(relayFaults{})
		for _, seat := range f.Seats {
			f.Network.SetLink(seat.Address, deviceapitest.Link{Delay: time.Second}) // The first process ends before its discovery.
		}
		for range 5 {
			f.listDialsOfProcess(directory)
		}
		require.EqualValues(t, 1, revoked.RequestCount.Load())
	})
}

func TestOldListOfRelaysServesOnlyWithoutSeats(t *testing.T) {
	runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.listDialsOfProcess(directory)
		revoked := f.revokeBusiestRelay(relayFaults{})
		time.Sleep(time.Hour)
		f.listDialsOfProcess(directory)
		require.Zero(t, revoked.RequestCount.Load())

		time.Sleep(time.Hour)
		for _, seat := range f.Seats {
			f.Network.SetLink(seat.Address, deviceapitest.Link{Down: true})
		}
		require.True(t, slices.Contains(f.listDialsOfProcess(directory), f.findBusiestRelay().Endpoint.Address))
	})
}
