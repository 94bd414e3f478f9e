package executor

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// An enrollment needs only a block of its owner, which the holder of a leaked signing key can sign.
func TestRotationRevokesTheEnrollmentsOfALeakedKey(t *testing.T) {
	consortium := testconsortium.New()
	m := consortium.Manifest
	l := &testLog{Executor: New(m), t: t}
	l.enrollPrincipal(6, record.RoleWorker)
	l.enrollPrincipal(6, record.RoleDevice)
	last := l.applyPayload(1, 0, payload.EncodeAmendment(testconsortium.Draft(m, testconsortium.RotateSeatKeys(6, "rotated"))))
	last.Entry.SignedCheckpoint = consortium.SignCheckpoint(last.Entry.Checkpoint)
	require.NoError(t, certificate.NewVerifier(m).VerifyEntry(last.Entry))
	l.restoreSnapshot(m.GetLatest(), last)

	device, _ := l.scheduler.FindDevice(record.DeviceID{Owner: 6, Name: "name"})
	var violation error
	if device.Key != (record.PublicKey{}) || l.scheduler.ListWorkers(6)[0].TLSKey != (record.PublicKey{}) {
		violation = errors.New("a device or worker that the retired key enrolled keeps its key")
	}
	knownbug.ExpectFailure(t, "K3", violation)
}
