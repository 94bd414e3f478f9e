package carrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

// Its empty list of approvals would make the workers delete their kernels.
func TestSeatThatCatchesUpSendsNoApprovals(t *testing.T) {
	m, isReady := testconsortium.New().Manifest, false
	c, state := New(Config{Manifest: m, IsReady: func() bool { return isReady }}), scheduler.New(m)
	c.followKernelsLocked(state)
	require.Nil(t, c.approvals)
	require.Nil(t, m.GetCatalog())
	isReady = true
	c.followKernelsLocked(state)
	require.NotNil(t, c.approvals)
	require.NotNil(t, m.GetCatalog())
}
