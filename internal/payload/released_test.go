package payload_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
)

// Each release has encoded its own file.
func TestDecodeStoredReadsTheRequestsAndVotesOfReleases(t *testing.T) {
	for release, expected := range map[string]struct {
		sequences []uint64
		voteCount int
	}{"392890d": {[]uint64{1, 2}, 0}, "adaefac2": {[]uint64{2, 3}, 2}} {
		data, err := os.ReadFile("testdata/released/" + release + ".payload")
		require.NoError(t, err)
		entries, err := payload.DecodeStored(data)
		require.NoError(t, err, release)
		var sequences []uint64
		for submission := range entries.IterateSubmissions {
			sequences = append(sequences, submission.Request.JobID.Sequence)
		}
		require.Equal(t, expected.sequences, sequences, release)
		require.Len(t, entries.Votes, expected.voteCount, release)
	}
}
