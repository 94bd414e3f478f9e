package deviceapi_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

// countUntilEviction calls addLoad on new authenticated connections, and returns how many calls preceded the first eviction.
func (f *fixture) countUntilEviction(maxCount int, addLoad func(connection *fixture)) (count int) {
	var connection *fixture
	for ; count < maxCount && f.Seats[0].Server.GetStats().AuthenticatedEvictions == 0; count++ {
		if count%100 == 0 {
			connection = f.openConnection()
			connection.openStream().sendQueries(f.buildCollection(f.device, 0, f.buildSubmission(nil, "").Request.JobID))
			synctest.Wait()
		}
		addLoad(connection)
		synctest.Wait()
	}
	return count
}

func (f *fixture) sendIncompleteBody(procedure string, data []byte) {
	body, writer := io.Pipe()
	f.t.Cleanup(func() { _ = writer.Close() })
	go f.postBody(procedure, "application/grpc", body)
	_, _ = writer.Write(data) // It fails at an eviction.
}

func TestIncompleteMessagesAreChargedToTheirOwner(t *testing.T) {
	t.Parallel()
	message := append(binary.BigEndian.AppendUint32([]byte{0}, deviceprotocol.MaxQueryBatchBytes), make([]byte, deviceprotocol.MaxQueryBatchBytes-1)...)
	for _, procedure := range []string{devicev1connect.DeviceServiceExchangeProcedure, devicev1connect.DeviceServiceSubmitProcedure} {
		t.Run(procedure, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				const maxCount = 1200
				require.Less(t, f.countUntilEviction(maxCount, func(connection *fixture) { connection.sendIncompleteBody(procedure, message) }), maxCount)
			})
		})
	}
}

func TestUnreadAnswersAreChargedToTheirOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const maxCount = 400
		f.Seats[0].SetFaults(deviceapitest.Faults{RewriteAnswers: func([]deviceprotocol.Answer) []deviceprotocol.Answer {
			<-t.Context().Done()
			return nil
		}})
		_, err := f.submit(f.buildSubmission(nil, ""))
		require.NoError(t, err)
		batch := slices.Repeat([]deviceprotocol.Query{f.buildCollection(f.device, 0, f.buildSubmission(nil, "").Request.JobID)}, deviceprotocol.MaxBatchQueries)
		require.Less(t, f.countUntilEviction(maxCount, func(connection *fixture) {
			opened := connection.openStream()
			for range 4 {
				_ = opened.trySend(batch...) // It fails at the eviction.
			}
		}), maxCount)
	})
}

func TestSlowClientDoesNotRetainPublishedEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		submission := f.buildSubmission(nil, "")
		f.openStream().sendCopies(f.buildCollection(f.device, 0, submission.Request.JobID), 20*deviceprotocol.MaxBatchAnswers)
		f.Seats[0].SetFaults(deviceapitest.Faults{RewriteAnswers: func([]deviceprotocol.Answer) []deviceprotocol.Answer {
			select {
			case <-time.After(9 * time.Second):
			case <-t.Context().Done():
			}
			return nil
		}})
		_, err := f.submit(submission)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Zero(t, f.Seats[0].API.GetStats().OpenStreams)
	})
}

func declareMessage(connection *fixture) {
	connection.sendIncompleteBody(devicev1connect.DeviceServiceExchangeProcedure, binary.BigEndian.AppendUint32([]byte{0}, deviceprotocol.MaxQueryBatchBytes))
}

func TestRevokedKeysConnectionsLeaveTheOwnersAccount(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// Each call charges 642 KiB, so 500 fill most of an account.
		const callCount = 500
		require.Equal(t, callCount, f.countUntilEviction(callCount, declareMessage))
		f.Log.SetKey(f.device.principal, record.PublicKey{})
		f.device = f.enroll(0, record.RoleDevice, "gateway")
		require.Equal(t, callCount, f.countUntilEviction(callCount, declareMessage))
		require.Less(t, f.countUntilEviction(callCount, declareMessage), callCount)
	})
}

// postBody returns the HTTP status, or 0 if the connection fails.
func (f *fixture) postBody(procedure, contentType string, body io.Reader) int {
	response, err := f.http.Post(f.baseURL+procedure, contentType, body)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestUnknownFieldsAreIgnoredAndGroupsAreRejected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for expected, message := range map[int][]byte{http.StatusOK: {0x12, 2, 0x13, 0x13}, http.StatusBadRequest: {0x10, 1, 0x13, 0x13, 0x14, 0x14}} {
			require.Equal(t, expected, f.postBody(devicev1connect.DeviceServiceGetStatusProcedure, "application/proto", bytes.NewReader(message)))
		}
	})
}
