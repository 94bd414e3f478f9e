package replica

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRevocationOutlastsAnAbandonedEnrollment(t *testing.T) {
	consortium := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	state, queued := NewState(consortium.Manifest), make(chan struct{}, 1)
	pool := mempool.New(consortium.Manifest, 0, consortium.SigningKeys[0], func() { queued <- struct{}{} })
	principal := record.Principal{Role: record.RoleDevice, Name: "camera"}
	enroller, results := NewEnroller(state, pool, stored), make(chan error, 1)

	startEnrollment := func(ctx context.Context, key record.PublicKey) {
		acceptKey := func(record.Enrollment, record.PublicKey, bool) error { return nil }
		go func() {
			results <- enroller.Enroll(ctx, []record.Enrollment{{Principal: principal, Key: key}}, acceptKey)
		}()
	}
	takePayload := func() []byte {
		select {
		case <-queued:
		case <-time.After(time.Minute):
			require.FailNow(t, "no enrollment was queued")
		}
		return pool.TakePayload(consensus.MaxPayloadBytes, false)
	}
	deliverPayload := func(encoded []byte) {
		if step := state.Apply(&consensus.Commit{Blocks: []*consensus.Block{{Payload: encoded}}}); step.Entry != nil {
			step.Entry.SignedCheckpoint = consortium.SignCheckpoint(step.Entry.Checkpoint)
			require.NoError(t, stored.Append(step.Entry))
		}
	}

	startEnrollment(t.Context(), record.PublicKey{1})
	original := takePayload()
	deliverPayload(original)
	require.NoError(t, <-results)

	ctx, cancel := context.WithCancel(t.Context())
	startEnrollment(ctx, record.PublicKey{2})
	abandoned := takePayload()
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)

	startEnrollment(t.Context(), record.PublicKey{})
	revocation := takePayload()
	deliverPayload(abandoned)
	deliverPayload(revocation)
	deliverPayload(takePayload())
	require.NoError(t, <-results)

	deliverPayload(original)
	deliverPayload(abandoned)
	key, known := state.GetPrincipalKey(principal)
	require.True(t, known)
	require.Zero(t, key)
}
