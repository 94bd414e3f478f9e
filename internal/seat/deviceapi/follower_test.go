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

var enrolledKey = record.PublicKey{1}

// keyBackend gives every device one key, and one job.
type keyBackend struct {
	Backend
	key record.PublicKey
}

func (b *keyBackend) GetPrincipalKey(record.Principal) (record.PublicKey, bool) { return b.key, true }

func (*keyBackend) GetDeviceHead(record.DeviceID) (uint64, record.Digest) { return 1, record.Digest{} }

func TestRelayGetsNoProofWithAStaleKeyOrFromAStaleSeat(t *testing.T) {
	const loggedSequence, nextSequence = 1, 2
	unauthorized := []deviceprotocol.AnswerKind{deviceprotocol.AnswerUnauthorized}
	for name, test := range map[string]struct {
		sequence uint64
		// laterKey is enrolled after the subscription, and before the record of nextSequence.
		key, laterKey record.PublicKey
		isStale       bool
		expected      []deviceprotocol.AnswerKind
	}{
		"revoked":               {sequence: loggedSequence, expected: unauthorized},
		"replaced":              {sequence: loggedSequence, key: record.PublicKey{2}, laterKey: record.PublicKey{2}, expected: unauthorized},
		"revoked while waiting": {sequence: nextSequence, key: enrolledKey, expected: unauthorized},
		"stale lookup":          {sequence: loggedSequence, key: enrolledKey, laterKey: enrolledKey, isStale: true},
		"stale record":          {sequence: nextSequence, key: enrolledKey, laterKey: enrolledKey, isStale: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				backend := &keyBackend{key: test.key}
				s := New(Config{Manifest: testconsortium.New().Manifest, Ledger: unreadLedger{}, Backend: backend, IsStateCurrent: func() bool { return !test.isStale }})
				var kinds []deviceprotocol.AnswerKind
				follower := s.OpenFollower(t.Context(), func(encoded []byte) error {
					var batch deviceprotocol.AnswerBatch
					err := codec.Decode(encoded, &batch)
					for _, answer := range batch {
						kinds = append(kinds, answer.Kind)
					}
					return err
				}, func() {})
				defer follower.Close()
				request := &record.Request{JobID: record.JobID{Sequence: test.sequence}}
				follower.Follow([]deviceprotocol.Query{{Kind: deviceprotocol.QuerySubmit, Request: request}}, []record.PublicKey{enrolledKey})
				synctest.Wait()
				entry := &record.LedgerEntry{Records: []record.Record{&record.Assignment{Request: record.Request{JobID: record.JobID{Sequence: nextSequence}}}}}
				if entry.Checkpoint.Height = 1; test.laterKey != test.key {
					backend.key, entry.Records = test.laterKey, append([]record.Record{&record.Enrollment{Key: test.laterKey}}, entry.Records...)
				}
				s.Publish(entry)
				synctest.Wait()
				require.Equal(t, test.expected, kinds)
			})
		})
	}
}

func TestRelayKeepsFollowingAnOpenJobWhileLookupsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const openSequence, endedSequence = 1, 2
		s := New(Config{
			Manifest: testconsortium.New().Manifest, Ledger: unreadLedger{}, Backend: &keyBackend{key: enrolledKey},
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
			follower.Follow([]deviceprotocol.Query{{Kind: deviceprotocol.QueryCollect, Tag: sequence, JobID: request.JobID, Request: request, AckHeight: 1}}, []record.PublicKey{enrolledKey})
		}
		synctest.Wait()
		require.Len(t, answers, 1)
		require.Equal(t, deviceprotocol.AnswerRefused, answers[0].Kind)
		require.EqualValues(t, endedSequence, answers[0].Tag)
		require.Equal(t, 1, follower.Follow(nil, nil))
	})
}
