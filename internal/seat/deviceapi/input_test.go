package deviceapi_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestInputNeedsAReaderOfTheSeatsOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: testInput})
		reader := f.enroll(0, record.RoleReader, "claims")
		request := &devicev1.GetInputRequest{InputSha256: record.Digest(sha256.Sum256(testInput)).String(), InputBytes: uint32(len(testInput))}
		for _, test := range []struct {
			token string
			code  connect.Code
		}{
			{f.formatToken(reader, 0), 0},
			{f.formatToken(reader, 1), connect.CodeUnauthenticated}, // A rival's seat has seen this token.
			{"", connect.CodeUnauthenticated},
			{f.formatToken(f.device, 0), connect.CodePermissionDenied},
			{f.formatToken(f.enroll(1, record.RoleReader, "rival"), 0), connect.CodePermissionDenied},
		} {
			stream, err := f.rpc.GetInput(f.newContext(test.token), request)
			require.NoError(t, err)
			require.Equal(t, test.code == 0, stream.Receive(), test.token)
			if test.code != 0 {
				require.Equal(t, test.code, connect.CodeOf(stream.Err()), test.token)
			}
			require.NoError(t, stream.Close())
		}
	})
}

// receiveFirstChunk leaves the rest of the stream unread.
func (f *fixture) receiveFirstChunk(reader signer) error {
	request := &devicev1.GetInputRequest{InputSha256: record.Digest{1}.String(), InputBytes: 1}
	stream, err := f.rpc.GetInput(f.newContext(f.formatToken(reader, 0)), request)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = stream.Close() })
	stream.Receive()
	return stream.Err()
}

func TestOnlyAReadySeatDeniesAKeptInput(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader := f.enroll(0, record.RoleReader, "claims")
		for isStalled, expected := range map[bool]connect.Code{false: connect.CodeNotFound, true: connect.CodeUnavailable} {
			f.Seats[0].SetFaults(deviceapitest.Faults{InputError: keptinput.ErrNotKept, Stalled: isStalled})
			require.Equal(t, expected, connect.CodeOf(f.receiveFirstChunk(reader)))
		}
	})
}

func TestUnreadInputsBlockOthersOnlyForTheWriteTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader := f.enroll(0, record.RoleReader, "claims")
		f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: make([]byte, 1<<20)})
		require.NoError(t, f.receiveFirstChunk(reader))
		require.NoError(t, f.receiveFirstChunk(reader))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(f.receiveFirstChunk(reader)))
		time.Sleep(11 * time.Second)
		require.NoError(t, f.receiveFirstChunk(reader))
	})
}

func TestRevocationEndsADownload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader := f.enroll(0, record.RoleReader, "claims")
		f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: make([]byte, 1<<20)})
		stream, err := f.rpc.GetInput(f.newContext(f.formatToken(reader, 0)), &devicev1.GetInputRequest{InputSha256: record.Digest{1}.String(), InputBytes: 1 << 20})
		require.NoError(t, err)
		defer stream.Close()
		require.True(t, stream.Receive())
		f.Log.SetKey(reader.principal, record.PublicKey{})
		for chunkCount := 1; stream.Receive(); chunkCount++ {
			require.LessOrEqual(t, chunkCount, 2)
		}
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(stream.Err()))
	})
}

func TestSlowDownloadsDoNotBlockAnotherReader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: make([]byte, 1<<20)})
		for _, name := range []string{"first", "second", "third"} {
			reader := f.enroll(0, record.RoleReader, name)
			require.NoError(t, f.receiveFirstChunk(reader))
			require.NoError(t, f.receiveFirstChunk(reader))
		}
	})
}

func TestDownloadSurvivesBuffersThatDrainInGrowingSteps(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const inputBytes, stepBytes = 4 << 20, 1 << 20
		reader := f.enroll(0, record.RoleReader, "claims")
		f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: make([]byte, inputBytes)})
		stream, err := f.rpc.GetInput(f.newContext(f.formatToken(reader, 0)), &devicev1.GetInputRequest{InputSha256: record.Digest{1}.String(), InputBytes: inputBytes})
		require.NoError(t, err)
		defer stream.Close()
		receivedBytes := 0
		for stream.Receive() {
			if receivedBytes += len(stream.Msg().GetChunk()); receivedBytes%stepBytes == 0 {
				time.Sleep(time.Duration(receivedBytes/stepBytes) * 8 * time.Second)
			}
		}
		require.Equal(t, inputBytes, receivedBytes)
	})
}

func TestInputDownloadContinuesWhileTheSeatCatchesUp(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const inputBytes = 1 << 20
		reader := f.enroll(0, record.RoleReader, "claims")
		f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: make([]byte, inputBytes)})
		stream, err := f.rpc.GetInput(f.newContext(f.formatToken(reader, 0)), &devicev1.GetInputRequest{InputSha256: record.Digest{1}.String(), InputBytes: inputBytes})
		require.NoError(t, err)
		defer stream.Close()
		receivedBytes := 0
		for stream.Receive() {
			receivedBytes += len(stream.Msg().GetChunk())
			f.Seats[0].SetFaults(deviceapitest.Faults{CatchingUp: true})
		}
		require.NoError(t, stream.Err())
		require.Equal(t, inputBytes, receivedBytes)
	})
}
