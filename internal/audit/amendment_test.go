package audit

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestAmendmentDuringAnAuditIsNoViolation(t *testing.T) {
	founding := testconsortium.New()
	amended, enactment := founding.Enact(nil)
	source, live, fs := writeLedger(t, []*record.LedgerEntry{enactment})
	source.Manifest = founding.CopyFoundingManifest()
	source.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpList {
			return nil
		}
		return errors.Join(epochs.SaveFile(fs, source.Directory, amended.Manifest), live.Append(amended.NewEntry(enactment)), live.Sync())
	}))
	report := verifySource(t, source)
	require.Empty(t, report.Violations)
	require.EqualValues(t, 2, report.EntryCount)
}

func TestJobIDOfAnotherHolderOfTheSeatSelectsNothing(t *testing.T) {
	source, _, _ := writeLedger(t, getGeneratedLog())
	id := getGeneratedLog()[0].Records[0].(*record.Assignment).Request.JobID
	for ownerName, expectedCount := range map[string]int{consortium.Manifest.Owners[id.Device.Owner].Name: 1, "rail": 0} {
		certificates, err := listCertificates(t, source, JobFilter{JobID: id, OwnerName: ownerName})
		require.NoError(t, err)
		require.Len(t, certificates, expectedCount)
	}
}
