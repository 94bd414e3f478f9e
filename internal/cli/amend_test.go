package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
)

func TestFirstAmendmentShowsTheAddressesThatItEnacts(t *testing.T) {
	const privateAddress = "10.9.8.7:7000"
	describeDraft := func(m *manifest.Manifest) string {
		draft, err := config.NewDraft(m, m.Definition, testconsortium.ExpiryTime)
		require.NoError(t, err)
		var output strings.Builder
		printDraft(&console{stdout: &output}, draft)
		return output.String()
	}
	founding := testconsortium.New(func(definition *manifest.Definition) { definition.Owners[2].SeatAddress = privateAddress })
	first := describeDraft(founding.Manifest)
	require.Contains(t, first, privateAddress)
	require.NotContains(t, first, "changes nothing")
	amended, _ := founding.Enact(nil)
	require.Contains(t, describeDraft(amended.Manifest), "changes nothing")
}
