package deviceapi_test

import (
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

// openConnection returns a copy of f that has its own connection.
func (f *fixture) openConnection() *fixture {
	connection := *f
	connection.http = &http.Client{Transport: f.http.Transport.(*http.Transport).Clone()}
	connection.rpc = devicev1connect.NewDeviceServiceClient(connection.http, f.baseURL)
	return &connection
}

// replayUntilRefusal logs requests, and replays each once on another connection until one is refused. It
// returns a logged request that was not replayed.
func (f *fixture) replayUntilRefusal() deviceprotocol.Query {
	var submissions []deviceprotocol.Query
	var previous *record.Request
	for range 50 {
		submission := f.buildSubmission(previous, "")
		_, err := f.submit(submission)
		require.NoError(f.t, err)
		submissions, previous = append(submissions, submission), submission.Request
	}
	f.Seats[0].SetFaults(deviceapitest.Faults{LookupDelay: 90 * time.Millisecond})
	var err error
	for index, rival := 0, f.openConnection(); err == nil && index < len(submissions)-1; index++ {
		_, err = rival.submit(submissions[index])
	}
	require.Equal(f.t, connect.CodeUnavailable, connect.CodeOf(err))
	return submissions[len(submissions)-1]
}

func TestManyReplayedSignaturesRefuseNoResendOnTheOwnersConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.submit(f.replayUntilRefusal())
		require.NoError(t, err)
	})
}

func TestManyReplayedSignaturesRefuseNoResendOnANewConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.openConnection().submit(f.replayUntilRefusal())
		knownbug.ExpectFailure(t, "Y1-resend", err)
	})
}

func TestReadmittedRequestDoesNotMoveItsConnectionToTheOwnersAccount(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// Each call charges 642 KiB, so 400 fit into one account, and 800 do not.
		const callCount = 400
		f.Seats[0].SetFaults(deviceapitest.Faults{Verdict: intake.Verdict{Code: intake.Pending, IsNew: true, IsReadmitted: true}})
		for range callCount / 50 {
			rival := f.openConnection()
			rival.openStream().sendQueries(f.buildSubmission(nil, ""))
			synctest.Wait()
			for range 50 {
				declareMessage(rival)
			}
		}
		require.Equal(t, callCount, f.countUntilEviction(callCount, declareMessage))
	})
}

func TestManyReplayedSignaturesRefuseNoResendFromAnotherAddress(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resent := f.replayUntilRefusal()
		f.Network.SetSource(netip.MustParseAddr("192.0.2.1"))
		_, err := f.openConnection().submit(resent)
		require.NoError(t, err)
	})
}
