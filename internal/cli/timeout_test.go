package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestTimeoutEndsTheWriteToAnUnreadPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, writeOutputFileContext(ctx, path, []byte("certificate")), context.Canceled)
	_, err := os.ReadFile(path) // This ends the abandoned write.
	require.NoError(t, err)
}

func TestTimeoutEndsTheCreationOfCredentials(t *testing.T) {
	options := enrollOptions{createDirectory: t.TempDir(), request: operator.EnrollRequest{Role: record.RoleDevice, Entries: []operator.Entry{{Name: "camera"}}}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var seat config.Seat
	seat.Manifest = testconsortium.New().Manifest
	require.ErrorIs(t, options.createCredentials(ctx, &seat, nil), context.Canceled)
	require.NoDirExists(t, filepath.Join(options.createDirectory, "camera"))
}
