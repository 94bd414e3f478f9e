package client_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

// Three seats answer the search before the poll of epochs has its quorum, and two after that.
func TestSearchKeepsAnswersThatWaitForTheEpochPoll(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		jobs, reader := f.runReferencedJobs(1)
		link := f.newLink(100, 2*time.Second)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Delay: 1050 * time.Millisecond}}, 3, 4)
		f.applyScenario(seatScenario{link: deviceapitest.Link{Delay: 1150 * time.Millisecond}}, 5, 6)
		states, err := link.newClient(client.Options{}).FindJobs(f.newContext(time.Minute), reader, jobs[0].Reference, 0)
		require.NoError(t, err)
		require.Len(t, states, 1)
	})
}

func TestReadAtOneStoppedSeatIsInconclusive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id, reader := f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).JobID, f.enroll(0, record.RoleReader, "analyst")
		f.applyScenario(seatScenario{link: deviceapitest.Link{Down: true}}, 3)
		ctx, options := f.newContext(time.Minute), client.ReadOptions{Seat: new(record.Owner(3))}
		_, err := f.client.GetJob(ctx, reader, id, options)
		require.ErrorAs(t, err, new(*client.RefusedError))
		require.ErrorIs(t, err, client.ErrInconclusive)

		time.AfterFunc(10*time.Second, func() { f.setAllDown(false) })
		options.Wait = true
		_, err = f.client.GetJob(ctx, reader, id, options)
		require.NoError(t, err)
	})
}

// encodeJobOfEpoch returns a response with a job whose ack claims epoch.
func (f *fixture) encodeJobOfEpoch(epoch uint32) (body []byte, id record.JobID, reader client.Identity) {
	id, reader = f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).JobID, f.enroll(0, record.RoleReader, "analyst")
	state, err := f.client.GetJob(f.newContext(time.Minute), reader, id, client.ReadOptions{})
	require.NoError(f.t, err)
	state.Ack.Checkpoint.Checkpoint.Epoch = epoch
	proof := codec.Append(nil, &deviceprotocol.AnswerBatch{{Kind: deviceprotocol.AnswerFullAck, Ack: state.Ack}})
	body, err = proto.Marshal(&devicev1.GetJobResponse{Job: &devicev1.Job{Proof: proof}})
	require.NoError(f.t, err)
	return body, id, reader
}

func TestProofOfALaterEpochIsNotInvalidAfterAFailedExchange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		body, id, reader := f.encodeJobOfEpoch(1)
		process := f.newClientOf(f.CopyFoundingManifest(), f.serveResponse(http.StatusOK, "application/proto", body))
		_, err := process.GetJob(f.newContext(5*time.Second), reader, id, client.ReadOptions{Seat: new(record.Owner(0))})
		require.ErrorIs(t, err, client.ErrInconclusive)
		require.ErrorContains(t, err, "later epoch")
	})
}

// The client adopts the first of two amendments during its call.
func TestProofOfALaterEpochIsNotInvalidUnderAnIntermediateOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		body, id, reader := f.encodeJobOfEpoch(2)
		m, proof := f.CopyFoundingManifest(), codec.Append(nil, amendManifest(raiseMinCost).GetProof())
		adoptFirstEpoch := sync.OnceValue(func() error { return certificate.NewVerifier(m).AddEpochProof(1, proof) })
		process := f.newClientOf(m, f.serveHandler(func(writer http.ResponseWriter, _ *http.Request) {
			assert.NoError(t, adoptFirstEpoch())
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(body)
		}))
		_, err := process.GetJob(f.newContext(5*time.Second), reader, id, client.ReadOptions{Seat: new(record.Owner(0))})
		require.ErrorIs(t, err, client.ErrInconclusive)
		require.NotErrorIs(t, err, client.ErrInvalidProof)
	})
}
