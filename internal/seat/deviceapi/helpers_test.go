package deviceapi_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

var testInput = []byte("input")

// fixture talks to seat 0 of a fake consortium, under the clock of testing/synctest.
type fixture struct {
	*deviceapitest.Consortium
	t       *testing.T
	http    *http.Client
	baseURL string
	// rpc speaks gRPC. The SDK's tests cover the Connect protocol.
	rpc    devicev1connect.DeviceServiceClient
	device signer
}

type signer struct {
	principal record.Principal
	key       ed25519.PrivateKey
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Consortium: deviceapitest.Start(t), t: t}
		roundTripper := &http.Transport{
			ForceAttemptHTTP2: true,
			TLSClientConfig:   transport.NewClientTLSConfig(nil, f.Manifest.Owners[0].SeatTLSKey),
			DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return f.Network.Dial(ctx, address) },
			HTTP2:             &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10},
		}
		f.http, f.baseURL = &http.Client{Transport: roundTripper}, "https://"+f.Seats[0].Address
		f.rpc = devicev1connect.NewDeviceServiceClient(f.http, f.baseURL, connect.WithGRPC())
		f.device = f.enroll(0, record.RoleDevice, "camera")
		test(t, f)
	})
}

func (f *fixture) enroll(owner record.Owner, role record.Role, name string) signer {
	principal, key := f.Enroll(owner, role, name)
	time.Sleep(2 * deviceapitest.CommitDelay)
	return signer{principal, key}
}

// buildSubmission returns the device's request that follows previous, which may be nil.
func (f *fixture) buildSubmission(previous *record.Request, reference string) deviceprotocol.Query {
	id := f.Manifest.ID()
	request := &record.Request{
		JobID:  record.JobID{Device: record.DeviceID{Name: f.device.principal.Name}, Sequence: 1},
		Kernel: "cold-chain", KernelVersion: 1, InputDigest: sha256.Sum256(testInput), InputBytes: uint32(len(testInput)), Reference: reference,
	}
	if previous != nil {
		request.JobID.Sequence, request.PreviousDigest = previous.JobID.Sequence+1, id.Hash(previous)
	}
	signature := id.Sign(f.device.key, &record.Submission{RequestDigest: id.Hash(request)})
	return deviceprotocol.Query{Kind: deviceprotocol.QuerySubmit, Tag: uint32(request.JobID.Sequence), Request: request, Signature: signature}
}

func (f *fixture) buildCollection(reader signer, seat record.Owner, id record.JobID) deviceprotocol.Query {
	signature := f.Manifest.ID().Sign(reader.key, &record.ReadAuthorization{Principal: reader.principal, Seat: seat})
	return deviceprotocol.Query{Kind: deviceprotocol.QueryCollect, Tag: 1000, JobID: id, Principal: reader.principal, Signature: signature}
}

func (f *fixture) formatToken(reader signer, seat record.Owner) string {
	return deviceprotocol.FormatToken(f.Manifest, reader.principal, f.buildCollection(reader, seat, record.JobID{}).Signature)
}

func (f *fixture) newContext(token string) context.Context {
	ctx, call := connect.NewClientContext(f.t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return ctx
}

func (f *fixture) submit(query deviceprotocol.Query) (*devicev1.SubmitResponse, error) {
	return f.rpc.Submit(f.t.Context(), &devicev1.SubmitRequest{Request: codec.Append(nil, query.Request), Signature: query.Signature[:]})
}

func (f *fixture) uploadInput(request *record.Request) {
	uploader := upload.NewClient(upload.ClientOptions{Network: f.Network})
	defer uploader.Close()
	require.NoError(f.t, uploader.Upload(f.t.Context(), upload.Request{Worker: f.Workers[0].Endpoint, RequestDigest: f.Manifest.ID().Hash(request), Input: testInput}))
}

type stream struct {
	*connect.BidiStreamForClientSimple[devicev1.ExchangeRequest, devicev1.ExchangeResponse]
	t *testing.T
}

func (f *fixture) openStream() stream {
	opened, err := f.rpc.Exchange(f.t.Context())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _, _ = opened.CloseRequest(), opened.CloseResponse() })
	return stream{opened, f.t}
}

func (s stream) trySend(queries ...deviceprotocol.Query) error {
	return s.Send(&devicev1.ExchangeRequest{Queries: codec.Append(nil, (*deviceprotocol.QueryBatch)(&queries))})
}

func (s stream) sendQueries(queries ...deviceprotocol.Query) {
	require.NoError(s.t, s.trySend(queries...))
}

// receiveAnswers returns at least count answers.
func (s stream) receiveAnswers(count int) (answers []deviceprotocol.Answer) {
	s.t.Helper()
	for len(answers) < count {
		message, err := s.Receive()
		require.NoError(s.t, err)
		var batch deviceprotocol.AnswerBatch
		require.NoError(s.t, codec.Decode(message.GetAnswers(), &batch))
		answers = append(answers, batch...)
	}
	return answers
}

// requireKinds receives as many answers as there are expected kinds.
func (s stream) requireKinds(expected ...deviceprotocol.AnswerKind) []deviceprotocol.Answer {
	s.t.Helper()
	answers := s.receiveAnswers(len(expected))
	var kinds []deviceprotocol.AnswerKind
	for _, answer := range answers {
		kinds = append(kinds, answer.Kind)
	}
	require.Equal(s.t, expected, kinds)
	return answers
}

func (f *fixture) requireSubscriptionCount(expected int) {
	f.t.Helper()
	synctest.Wait()
	require.EqualValues(f.t, expected, f.Seats[0].API.GetStats().OpenSubscriptions)
}
