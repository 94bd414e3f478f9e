package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSnapshotKeepsEveryFormerKey(t *testing.T) {
	for role, name := range map[record.Role]string{record.RoleDevice: "d0", record.RoleWorker: "w0"} {
		c, principal := newCluster(t, 14, 4), record.Principal{Role: role, Name: name}
		keys := []record.PublicKey{{1}, {}, {2}, {3}, {4}, {}, {5}}
		for _, key := range keys {
			require.False(t, key != record.PublicKey{} && c.scheduler.MayBeFormerKey(principal, key))
			require.Len(t, c.apply(0, payload.Payload{Enrollments: []payload.Enrollment{c.newKeyChange(0, role, name, key)}}).Records, 1)
		}
		restored, err := scheduler.Restore(c.Manifest, c.scheduler.AppendSnapshot(nil))
		require.NoError(t, err)
		for index, key := range keys {
			require.Equal(t, index < len(keys)-1, restored.MayBeFormerKey(principal, key))
		}
		require.False(t, restored.MayBeFormerKey(record.Principal{Owner: 1, Role: role, Name: name}, keys[0]))
	}
}
