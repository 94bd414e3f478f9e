package seat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
)

func TestOperatorStatusCountsOwnersWithWorkers(t *testing.T) {
	status := convertOperatorStatus(&devicev1.Status{Owners: []*devicev1.OwnerStatus{{WorkersUp: 5}, {WorkersEnrolled: 2}, {WorkersUp: 1}}})
	require.Equal(t, 6, status.WorkersUp)
	require.Equal(t, 2, status.OwnersWithWorkers)
}
