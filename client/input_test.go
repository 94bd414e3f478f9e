package client_test

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestFetchInputAcceptsOnlyTheRequestsBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader, input := f.enroll(0, record.RoleReader, "analyst"), bytes.Repeat([]byte("photo"), 2<<20)
		request := &record.Request{InputDigest: sha256.Sum256(input), InputBytes: uint32(len(input))}
		fetchInput := func(sent []byte) ([]byte, error) {
			f.Seats[0].SetFaults(deviceapitest.Faults{KeptInput: sent})
			return f.client.FetchInput(f.newContext(time.Minute), reader, request)
		}
		fetched, err := fetchInput(input)
		require.NoError(t, err)
		require.True(t, bytes.Equal(input, fetched))
		for _, altered := range [][]byte{nil, input[1:], bytes.ToUpper(input), append(input, 0)} {
			_, err = fetchInput(altered)
			require.ErrorIs(t, err, client.ErrInvalidProof)
		}
	})
}

func TestInputIsNotDeniedByASeatThatLacksTheOutcome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		request := &f.runJob(f.newDevice(f.client, 0, "camera"), job).Certificate.Request
		reader := f.enroll(0, record.RoleReader, "analyst")
		for _, lagging := range []faults{{LacksJobs: true}, {LacksOutcomes: true}} {
			lagging.InputError = keptinput.ErrNotKept
			f.Seats[0].SetFaults(lagging)
			_, err := f.client.FetchInput(f.newContext(5*time.Second), reader, request)
			require.ErrorAs(t, err, new(*client.RefusedError))

			time.AfterFunc(time.Second, func() { f.Seats[0].SetFaults(faults{KeptInput: job.Input}) })
			input, err := f.client.FetchInput(f.newContext(time.Minute), reader, request)
			require.NoError(t, err)
			require.Equal(t, job.Input, input)
		}
	})
}

func TestInputOfAnEndedJobIsDeniedWithoutARetry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := &f.runJob(f.newDevice(f.client, 0, "camera"), f.newJob()).Certificate.Request
		reader := f.enroll(0, record.RoleReader, "analyst")
		for index, isPruned := range []bool{false, true} {
			f.Seats[0].SetFaults(faults{InputError: keptinput.ErrNotKept, ClaimsPruned: isPruned})
			_, err := f.client.FetchInput(f.newContext(time.Minute), reader, request)
			require.ErrorIs(t, err, client.ErrInputNotKept)
			require.EqualValues(t, index+1, f.JobReadCount.Load(), "each denial takes one GetJob")
		}
	})
}

func TestInputDenialIsRepeatedAfterTheOutcomeArrives(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		request := &f.runJob(f.newDevice(f.client, 0, "camera"), job).Certificate.Request
		reader := f.enroll(0, record.RoleReader, "analyst")
		f.Seats[0].SetFaults(faults{InputError: keptinput.ErrNotKept, LookupDelay: time.Second})
		time.AfterFunc(time.Second/2, func() { f.Seats[0].SetFaults(faults{KeptInput: job.Input}) })
		input, err := f.client.FetchInput(f.newContext(time.Minute), reader, request)
		require.NoError(t, err)
		require.Equal(t, job.Input, input)
	})
}

func TestScopedReaderIsDeniedAnInputOnlyByASeatThatHasReachedTheJob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		job := f.newJob()
		request := &f.runJob(f.newDevice(f.client, 0, "camera"), job).Certificate.Request
		reader := f.enroll(0, record.RoleReader, "insurer")
		reader.Grant = &record.Grant{
			ReaderKey: reader.GetPublicKey(), Kernels: []string{request.Kernel}, IncludesInputs: true, ExpiryMs: uint64(time.Now().Add(time.Hour).UnixMilli()),
		}
		f.Log.SetKey(reader.Principal, reader.Grant.ComputeCommitment(f.Manifest.ID()))
		fetchInput := func(seatFaults faults) ([]byte, error) {
			f.Seats[0].SetFaults(seatFaults)
			return f.client.FetchInput(f.newContext(5*time.Second), reader, request)
		}
		lagging := faults{LacksJobs: true, StatedHeight: new(uint64)}
		_, err := fetchInput(lagging)
		require.ErrorAs(t, err, new(*client.RefusedError))

		time.AfterFunc(time.Second, func() { f.Seats[0].SetFaults(faults{KeptInput: job.Input}) })
		input, err := fetchInput(lagging)
		require.NoError(t, err)
		require.Equal(t, job.Input, input)

		for _, current := range []faults{{InputError: keptinput.ErrNotKept}, {LacksJobs: true}} {
			_, err = fetchInput(current)
			require.ErrorIs(t, err, client.ErrInputNotKept)
		}
		f.Log.Prune()
		_, err = fetchInput(faults{})
		require.ErrorIs(t, err, client.ErrInputNotKept)
	})
}
