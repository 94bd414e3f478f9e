package deviceapi_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

// startLongSearch returns the unread body of a list of several hundred KiB.
func (f *fixture) startLongSearch(reader signer) io.Reader {
	var previous *record.Request
	for range 200 {
		query := f.buildSubmission(previous, "R")
		_, err := f.submit(query)
		require.NoError(f.t, err)
		previous = query.Request
	}
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPost, f.baseURL+devicev1connect.DeviceServiceFindJobsProcedure, strings.NewReader(`{"reference":"R","limit":1000}`))
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+f.formatToken(reader, 0))
	response, err := f.http.Do(request)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(f.t, http.StatusOK, response.StatusCode)
	return response.Body
}

func TestRevocationAbortsALongResponse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader := f.enroll(0, record.RoleReader, "claims")
		body := f.startLongSearch(reader)
		f.Log.SetKey(reader.principal, record.PublicKey{})
		receivedBytes, err := io.Copy(io.Discard, body)
		require.Error(t, err, "a truncated body must not end like a complete one")
		require.LessOrEqual(t, receivedBytes, int64(128<<10))
	})
}

func TestLongResponseContinuesWhileTheSeatCatchesUp(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		body := f.startLongSearch(f.enroll(0, record.RoleReader, "claims"))
		f.Seats[0].SetFaults(deviceapitest.Faults{CatchingUp: true})
		_, err := io.Copy(io.Discard, body)
		require.NoError(t, err)
	})
}

func TestSlowSearchDownloadOutlastsTheCallTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		body, startTime := f.startLongSearch(f.enroll(0, record.RoleReader, "claims")), time.Now()
		var err error
		for ; err == nil; _, err = io.CopyN(io.Discard, body, 2<<10) {
			time.Sleep(time.Second)
		}
		require.ErrorIs(t, err, io.EOF)
		require.Greater(t, time.Since(startTime), 2*time.Minute)
	})
}

// pauseLink delays the seat's bytes, and so its ping, as a full receive buffer does.
func (f *fixture) pauseLink(duration time.Duration) {
	synctest.Wait()
	f.Network.SetLink(f.Seats[0].Address, deviceapitest.Link{Paused: true})
	time.Sleep(duration)
	f.Network.SetLink(f.Seats[0].Address, deviceapitest.Link{})
}

func TestDelayedPingEndsASearchDownloadOnlyAfterTheChunkTimeout(t *testing.T) {
	for pause, isComplete := range map[time.Duration]bool{59 * time.Second: true, 61 * time.Second: false} {
		t.Run(pause.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				body := f.startLongSearch(f.enroll(0, record.RoleReader, "claims"))
				f.pauseLink(pause)
				_, err := io.Copy(io.Discard, body)
				require.Equal(t, isComplete, err == nil, "error: %v", err)
			})
		})
	}
}

func TestDelayedPingDoesNotEndAnInputDownload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const inputBytes = 4 << 20
		reader := f.enroll(0, record.RoleReader, "claims")
		f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: make([]byte, inputBytes)})
		stream, err := f.rpc.GetInput(f.newContext(f.formatToken(reader, 0)), &devicev1.GetInputRequest{InputSha256: record.Digest{1}.String(), InputBytes: inputBytes})
		require.NoError(t, err)
		defer stream.Close()
		receivedBytes := 0
		for stream.Receive() {
			if receivedBytes += len(stream.Msg().GetChunk()); receivedBytes == 3<<20 {
				f.pauseLink(55 * time.Second)
			}
		}
		require.Equal(t, inputBytes, receivedBytes)
	})
}
