package replica

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/record"
)

var leakedKey, rotatedKey = record.PublicKey{1}, record.PublicKey{2}

// restartEnroller replaces the Enroller by that of a new process with disk.
func (f *enrollerFixture) restartEnroller(disk vfs.FS) *ForeignKeyFile {
	f.Enroller = NewEnroller(f.state, f.mempool, f.ledger)
	file := &ForeignKeyFile{FS: disk, Path: "foreign", Enroller: f.Enroller}
	require.NoError(f.t, file.Load())
	return file
}

// storeForeignKeys returns the disk of a process that has enrolled the device "own", and has seen another enroll names.
func (f *enrollerFixture) storeForeignKeys(names ...string) vfs.FS {
	file := f.restartEnroller(vfs.NewMem())
	f.AdoptKeys(0)
	f.deliverDuring(func() error { return f.enrollDevice(f.t.Context(), "own", 1) })
	for _, name := range names {
		f.enrollElsewhere(name, 1)
		require.NoError(f.t, file.Store(leakedKey))
	}
	return file.FS
}

func TestForeignKeysSurviveRestartsUntilTheyAreRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEnrollerFixture(t)
		// The second enrollment only advances the revision.
		disk, expected := f.storeForeignKeys("forged", "forged"), []record.Enrollment{newDeviceKey("forged", 1)}
		require.NoError(t, newEnrollerFixture(t).restartEnroller(disk).Store(leakedKey), "a process that stops before it has caught up")
		for _, signingKey := range []record.PublicKey{leakedKey, rotatedKey, rotatedKey} {
			file := f.restartEnroller(disk)
			require.Equal(t, signingKey == rotatedKey, file.HasKeysFromBefore(signingKey))
			require.Equal(t, expected, f.ListForeignKeys(0))
			f.AdoptKeys(0)
			require.Equal(t, expected, f.ListForeignKeys(0))
			require.NoError(t, file.Store(signingKey))
		}
		file := f.restartEnroller(disk)
		f.deliverDuring(func() error { return f.RevokeForeignKeys(t.Context(), 0) })
		key, _ := f.state.GetPrincipalKey(expected[0].Principal)
		require.Zero(t, key)
		f.AdoptKeys(0)
		require.NoError(t, file.Store(rotatedKey))
		require.False(t, f.restartEnroller(disk).HasKeysFromBefore(rotatedKey))
	})
}

func TestStaleFileRevokesNoKeyThatTheOwnerEnrolledLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEnrollerFixture(t)
		f.restartEnroller(f.storeForeignKeys("confirmed", "rekeyed"))
		result := make(chan error, 1)
		go func() { result <- f.RevokeForeignKeys(t.Context(), 0) }()
		synctest.Wait()
		// The restored seat replays the blocks that its disk has lost.
		ownKeys := map[string]byte{"confirmed": 1, "rekeyed": 2, "added": 1}
		for name, key := range ownKeys {
			f.enrollElsewhere(name, key)
		}
		require.ErrorContains(t, <-result, "the operator has changed")
		f.AdoptKeys(0)
		require.Empty(t, f.ListForeignKeys(0))
		f.deliverDuring(func() error { return f.enrollDevice(t.Context(), "after-the-revocations", 1) })
		for name, expected := range ownKeys {
			key, _ := f.state.GetPrincipalKey(newDeviceKey(name, 0).Principal)
			require.Equal(t, record.PublicKey{expected}, key, name)
		}
	})
}

func TestInvalidForeignKeyFileIsReported(t *testing.T) {
	for content, expected := range map[string]string{`{"version":1,"ke`: durable.ErrInvalidContent.Error(), `{"version":2}`: "version is 2"} {
		file := &ForeignKeyFile{FS: vfs.NewMem(), Path: "foreign"}
		require.NoError(t, durable.ReplaceFile(file.FS, file.Path, strings.NewReader(content)))
		require.ErrorContains(t, file.Load(), expected)
	}
}
