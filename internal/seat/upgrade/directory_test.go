package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

func TestProposedAmendmentCanCauseRecords(t *testing.T) {
	require.True(t, canCauseRecords(payload.EncodeAmendment(testconsortium.Draft(testconsortium.New().Manifest))))
	require.False(t, canCauseRecords(nil))
}
