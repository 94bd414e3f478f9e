package replica

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

type enrollerFixture struct {
	*Enroller
	t          *testing.T
	consortium *testconsortium.Consortium
}

func newEnrollerFixture(t *testing.T) *enrollerFixture {
	consortium := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	pool := mempool.New(consortium.Manifest, 0, consortium.SigningKeys[0], func() {})
	return &enrollerFixture{NewEnroller(NewState(consortium.Manifest), pool, stored), t, consortium}
}

func newDeviceKey(name string, key byte) record.Enrollment {
	return record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: name}, Key: record.PublicKey{key}}
}

func (f *enrollerFixture) deliverPayload(encoded []byte) {
	if step := f.state.Apply(&consensus.Commit{Blocks: []*consensus.Block{{Payload: encoded}}}); step.Entry != nil {
		step.Entry.SignedCheckpoint = f.consortium.SignCheckpoint(step.Entry.Checkpoint)
		require.NoError(f.t, f.ledger.Append(step.Entry))
	}
}

// enrollElsewhere delivers a block of another process.
func (f *enrollerFixture) enrollElsewhere(name string, key byte) {
	entry := payload.Enrollment{Enrollment: newDeviceKey(name, key)}
	entry.Revision = f.state.executor.GetScheduler().GetRevision(entry.Principal)
	f.deliverPayload((&payload.Payload{Enrollments: []payload.Enrollment{entry}}).Append(nil))
}

func (f *enrollerFixture) enrollDevice(ctx context.Context, name string, key byte) error {
	return f.Enroll(ctx, []record.Enrollment{newDeviceKey(name, key)}, func(record.Enrollment, record.PublicKey, bool) error { return nil })
}

// deliverDuring delivers the seat's payloads until call returns.
func (f *enrollerFixture) deliverDuring(call func() error) {
	result := make(chan error, 1)
	go func() { result <- call() }()
	for ; len(result) == 0; time.Sleep(enrollPollInterval) {
		f.deliverPayload(f.mempool.TakePayload(consensus.MaxPayloadBytes, false))
	}
	require.NoError(f.t, <-result)
}

func TestOnlyForeignKeysAreRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEnrollerFixture(t)
		for _, name := range []string{"earlier", "rekeyed", "restored"} {
			f.enrollElsewhere(name, 1)
		}
		require.Empty(t, f.ListForeignKeys(0))
		f.AdoptKeys(0)
		f.deliverDuring(func() error { return f.enrollDevice(t.Context(), "own", 1) })
		f.deliverDuring(func() error { return f.enrollDevice(t.Context(), "restored", 0) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, f.enrollDevice(ctx, "abandoned", 1))
		f.deliverPayload(f.mempool.TakePayload(consensus.MaxPayloadBytes, false))
		for name, key := range map[string]byte{"rekeyed": 2, "restored": 1, "added": 1} {
			f.enrollElsewhere(name, key)
		}
		f.AdoptKeys(0)

		f.deliverDuring(func() error { return f.RevokeForeignKeys(t.Context(), 0) })
		for name, expected := range map[string]byte{"earlier": 1, "own": 1, "abandoned": 1, "rekeyed": 0, "restored": 0, "added": 0} {
			key, _ := f.state.GetPrincipalKey(newDeviceKey(name, 0).Principal)
			require.Equal(t, record.PublicKey{expected}, key, name)
		}
	})
}

// A seat that starts cannot tell the block of a leaked key from an own block that its disk has lost.
func TestKeyThatALeakedKeyEnrolledBeforeTheStartIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEnrollerFixture(t)
		f.enrollElsewhere("forged", 1)
		f.AdoptKeys(0)
		f.deliverDuring(func() error { return f.RevokeForeignKeys(t.Context(), 0) })
		var violation error
		if key, _ := f.state.GetPrincipalKey(newDeviceKey("forged", 0).Principal); key != (record.PublicKey{}) {
			violation = fmt.Errorf("the device keeps key %s", key)
		}
		knownbug.ExpectFailure(t, "K3", violation)
	})
}

func TestKeyRestoredAfterAnInterruptedCallIsForeign(t *testing.T) {
	for _, nextKey := range []byte{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			f := newEnrollerFixture(t)
			f.enrollElsewhere("adopted", 1)
			f.AdoptKeys(0)
			f.deliverDuring(func() error { return f.enrollDevice(t.Context(), "own", 1) })
			for _, name := range []string{"adopted", "own"} {
				require.ErrorContains(t, f.enrollDevice(t.Context(), name, nextKey), "confirmed nothing")
				require.Empty(t, f.ListForeignKeys(0), "the call has no effect yet")
				f.deliverPayload(f.mempool.TakePayload(consensus.MaxPayloadBytes, false))
				require.Empty(t, f.ListForeignKeys(0))
				f.enrollElsewhere(name, 1)
				require.Equal(t, []record.Enrollment{newDeviceKey(name, 1)}, f.ListForeignKeys(0))
				f.deliverDuring(func() error { return f.RevokeForeignKeys(t.Context(), 0) })
			}
		})
	}
}
