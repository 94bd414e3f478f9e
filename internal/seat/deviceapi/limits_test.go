package deviceapi

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

func TestCertificateDownloadsShareALimitOfEpochProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, err := config.LoadManifest("../../../docs/vectors/consortium.toml")
		require.NoError(t, err)
		expected, err := os.ReadFile("../../../docs/vectors/valid/certificate-of-epoch-2.json")
		require.NoError(t, err)
		outcome, err := certificate.Unmarshal(m, expected)
		require.NoError(t, err)
		server := &Server{config: Config{Manifest: m}, limits: newLimits()}

		// Other downloads leave room for one of the certificate's two proofs.
		require.True(t, server.limits.encodedProofs.TryAcquire(record.MaxEpoch-1))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = server.encodeCertificate(ctx, outcome)
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

		files := make(chan []byte, 3)
		for range cap(files) {
			go func() {
				file, err := server.encodeCertificate(t.Context(), outcome)
				assert.NoError(t, err)
				files <- file
			}()
		}
		synctest.Wait()
		require.Empty(t, files)
		server.limits.encodedProofs.Release(1)
		synctest.Wait()
		require.Len(t, files, cap(files), "each download must release its proofs for the next")
		require.JSONEq(t, string(expected), string(<-files))
		require.False(t, server.limits.encodedProofs.TryAcquire(3), "only two proofs are free")
	})
}
