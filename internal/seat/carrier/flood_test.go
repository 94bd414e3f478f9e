package carrier

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

type stoppedClock struct{ systemClock }

func (stoppedClock) Now() time.Time { return time.Unix(1, 0) }

// floodCarrier repeats a rival's batch of request until the carrier refuses it, and returns the bytes that it has queued.
func floodCarrier(t *testing.T, request record.Request) (queuedBytes int, err error) {
	m, relay := testconsortium.New().Manifest, record.WorkerID{Owner: 1}
	id, key, state := m.ID(), testconsortium.DeriveWorkerKey(relay), scheduler.New(m)
	enrollment := record.Enrollment{Principal: record.Principal{Owner: relay.Owner, Role: record.RoleDevice, Name: "enrolled"}, Key: record.GetPublicKey(key)}
	entries := &payload.Payload{Enrollments: []payload.Enrollment{{Enrollment: enrollment}}}
	state.Apply(scheduler.Commit{Height: 1, Blocks: []scheduler.Block{{Author: relay.Owner, Payload: payload.NewVerified(m, relay.Owner, entries, nil)}}})
	c := New(Config{
		Manifest: m, ReadScheduler: func(read func(*scheduler.Scheduler)) { read(state) }, IsReady: func() bool { return true }, Clock: stoppedClock{},
		Queue: func(_ record.Owner, batches []payload.RelayBatch, _ []payload.Vote) {
			queuedBytes += len(codec.Append(nil, &batches[0]))
		},
	})
	follower := deviceapi.New(deviceapi.Config{Manifest: m}).OpenFollower(t.Context(), nil, nil)
	defer follower.Close()

	request.JobID.Device.Owner, request.JobID.Sequence, request.Kernel, request.Nonce = relay.Owner, 2, "cold-chain", record.Nonce{1}
	signed := record.SignedRequest{Request: request, Signature: id.Sign(key, &record.Submission{RequestDigest: id.Hash(&request), EntrySeat: relay.Owner})}
	batch := &payload.RelayBatch{Relay: relay, Key: enrollment.Key}
	for range payload.MaxBatchSubmissions {
		batch.Submissions = append(batch.Submissions, payload.Submission{SignedRequest: signed, DeviceKey: enrollment.Key})
	}
	batch.SignFor(id, key, 0)
	for count := 0; count <= maxTokens && err == nil; count += len(batch.Submissions) {
		err = c.TakeDelivery(&Link{worker: relay, key: enrollment.Key}, follower, &relayprotocol.Delivery{Batch: batch})
	}
	return queuedBytes, err
}

func newRequest(deviceName string) record.Request {
	return record.Request{JobID: record.JobID{Device: record.DeviceID{Name: deviceName}}}
}

func TestTokensBoundTheBytesOfSkippedRequests(t *testing.T) {
	request, inputs := newRequest("enrolled"), make([]record.NamedInput, record.MaxNamedInputs)
	for index := range inputs {
		inputs[index].Name = strings.Repeat("n", record.MaxNameBytes-1) + string(rune('a'+index))
	}
	var err error
	request.NamedInputs, err = record.NewNamedInputs(inputs)
	require.NoError(t, err)
	queuedBytes, err := floodCarrier(t, request)
	require.ErrorIs(t, err, ErrNoTokens)
	require.InDelta(t, 4<<20, queuedBytes, 1<<20)
}

func TestCarrierProposesNoRequestThatCannotRun(t *testing.T) {
	queuedBytes, err := floodCarrier(t, newRequest("absent"))
	require.Equal(t, []any{0, nil}, []any{queuedBytes, err})

	sealed := newRequest("enrolled")
	sealed.Seal = record.Seal{KeyDigest: record.Digest{1}, Fields: strings.Repeat("f", record.MaxSealedFieldsBytes), WrappedKeys: "k"}
	queuedBytes, err = floodCarrier(t, sealed)
	require.Zero(t, queuedBytes)
	require.ErrorContains(t, err, "sealed")
}
