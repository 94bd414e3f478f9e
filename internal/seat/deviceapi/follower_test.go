package deviceapi

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// unreadLedger panics on any lookup.
type unreadLedger struct{ Ledger }

func (unreadLedger) GetLastHeight() uint64 { return 1 }

func TestRelayKeepsFollowingAnOpenJobWhileLookupsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const openSequence, endedSequence = 1, 2
		s := New(Config{
			Manifest: testconsortium.New().Manifest, Ledger: unreadLedger{},
			IsJobOpen: func(request *record.Request) bool { return request.JobID.Sequence == openSequence },
		})
		s.limits.lookups[0].buckets[budgetOwnConnections] = rate.NewLimiter(0, 0)
		var answers deviceprotocol.AnswerBatch
		follower := s.OpenFollower(t.Context(), func(encoded []byte) error {
			var batch deviceprotocol.AnswerBatch
			err := codec.Decode(encoded, &batch)
			answers = append(answers, batch...)
			return err
		}, func() {})
		defer follower.Close()
		for _, sequence := range []uint32{openSequence, endedSequence} {
			request := &record.Request{JobID: record.JobID{Sequence: uint64(sequence)}}
			follower.Follow([]deviceprotocol.Query{{Kind: deviceprotocol.QueryCollect, Tag: sequence, JobID: request.JobID, Request: request, AckHeight: 1}})
		}
		synctest.Wait()
		require.Len(t, answers, 1)
		require.Equal(t, deviceprotocol.AnswerRefused, answers[0].Kind)
		require.EqualValues(t, endedSequence, answers[0].Tag)
		require.Equal(t, 1, follower.Follow(nil))
	})
}
