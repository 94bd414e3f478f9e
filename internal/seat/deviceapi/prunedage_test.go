package deviceapi_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// prunedLedger has pruned all heights below first.
type prunedLedger struct {
	deviceapi.Ledger
	first record.Checkpoint
}

func (l prunedLedger) ListPruned() []ledger.Range {
	return []ledger.Range{{First: 1, Last: l.first.Height - 1}}
}

func (l prunedLedger) ReadCheckpoints(uint64, int) []record.SignedCheckpoint {
	return []record.SignedCheckpoint{{Checkpoint: l.first}}
}

func TestWallClockStepDoesNotRaiseThePrunedAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ageMs, firstClockMs = 60_000, 500_000
		c := testconsortium.New()
		for stepMs, expectedAgeMs := range map[int64]uint64{0: ageMs, 3_600_000: ageMs, -20_000: ageMs - 20_000, -3_600_000: 1} {
			first := record.Checkpoint{Height: 9, ClockMs: firstClockMs, WallTimeMs: uint64(time.Now().UnixMilli() - ageMs - stepMs)}
			backend := readerBackend{status: &devicev1.Status{Ready: true, ClockMs: firstClockMs + ageMs}}
			callSeat := newServerCall(c, deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: backend, Ledger: prunedLedger{first: first}}), 0)
			body := callSeat(devicev1connect.DeviceServiceGetDeviceHeadProcedure, fmt.Sprintf(`{"device":"%s/camera"}`, c.Manifest.Owners[0].Name)).Body
			response := new(devicev1.GetDeviceHeadResponse)
			require.NoError(t, protojson.Unmarshal(body.Bytes(), response))
			require.Equal(t, expectedAgeMs, response.GetMinPrunedAgeMs(), "step of %d ms", stepMs)
		}
	})
}

// A device ends an archived request as "may have run" unless the stated age exceeds the time since it sent that request.
func TestPrunedAgeCoversAnOutageOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageMs, logAgeMs, firstClockMs = 40_000, 5_000, 500_000
		c := testconsortium.New()
		first := record.Checkpoint{Height: 9, ClockMs: firstClockMs, WallTimeMs: uint64(time.Now().UnixMilli() - logAgeMs - outageMs)}
		backend := readerBackend{status: &devicev1.Status{Ready: true, ClockMs: firstClockMs + logAgeMs}}
		callSeat := newServerCall(c, deviceapi.New(deviceapi.Config{Manifest: c.Manifest, Backend: backend, Ledger: prunedLedger{first: first}}), 0)
		body := callSeat(devicev1connect.DeviceServiceGetDeviceHeadProcedure, fmt.Sprintf(`{"device":"%s/camera"}`, c.Manifest.Owners[0].Name)).Body
		response := new(devicev1.GetDeviceHeadResponse)
		require.NoError(t, protojson.Unmarshal(body.Bytes(), response))
		var violation error
		if ageMs := response.GetMinPrunedAgeMs(); ageMs < outageMs {
			violation = fmt.Errorf("the pruned age is %d ms, although the prune precedes an outage of %d ms", ageMs, outageMs)
		}
		knownbug.ExpectFailure(t, "TL1", violation)
	})
}
