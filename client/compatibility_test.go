package client_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
)

func TestFetchKernelHasItsReleasedSignature(t *testing.T) {
	type kernelFetcher interface {
		FetchKernel(context.Context, client.Job)
	}
	require.Implements(t, (*kernelFetcher)(nil), new(client.Client))
}

func TestLogStateOfAnEntryIsOneByte(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const laterFieldBytes = (8 + 32) + 8 + (32 + 8 + 8)
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		_, device := f.openProcess(directory)
		for logState := range byte(5) {
			require.NoError(t, device.RewriteFile(filepath.Join(directory, "outbox", "state"), func(content []byte) []byte {
				content[len(content)-laterFieldBytes-1] = logState
				return content
			}))
			if jobs, err := device.ListOpenJobs(); logState == 4 {
				require.ErrorContains(t, err, "log state")
			} else {
				require.NoError(t, err)
				require.Len(t, jobs, 1)
			}
		}
	})
}
