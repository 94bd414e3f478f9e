package cli

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestCommandsTellAPredecessorFromItsSuccessor(t *testing.T) {
	founding := testconsortium.New()
	amended, _ := founding.Enact(&record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: 9}}}, testconsortium.ReplaceOwner(0, "rail"))
	manifestPath := filepath.Join(t.TempDir(), "consortium.toml")
	require.NoError(t, config.WriteManifest(manifestPath, founding.Manifest))
	for _, testCase := range []struct {
		ownerName, foreignID, explanation string
		createdUnder                      *manifest.Manifest
	}{
		{"owner0", "rail/camera/1", "Owner owner0 has left the consortium", testconsortium.New().Manifest},
		{"rail", "owner0/camera/1", "Owner rail enrolls it", amended.Manifest},
	} {
		flags := credentialFlags{manifestPath, t.TempDir()}
		_, err := client.CreateIdentity(flags.directory, testCase.createdUnder, cameraPrincipal)
		require.NoError(t, err)
		require.NoError(t, config.WriteEpochFile(flags.directory, amended.Manifest))
		err = flags.runSession(t.Context(), time.Minute, func(ctx context.Context, s *session) error {
			stored := client.StoredJob{Request: &record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 2}}}
			require.Equal(t, testCase.ownerName+"/camera/2", newStoredJobReport(s.manifest, stored).JobID)
			_, err := flags.fetchJob(ctx, s, testCase.foreignID, client.ReadOptions{})
			require.ErrorContains(t, err, "holds a credential of "+testCase.ownerName)
			return client.ErrUnauthorized
		})
		require.ErrorContains(t, err, testCase.explanation)
	}
}
