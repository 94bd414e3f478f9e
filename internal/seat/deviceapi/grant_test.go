package deviceapi_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestGrantGivesOnlyTheInputOfACoveredJob(t *testing.T) {
	s := newScopeServer(t)
	covered := s.findCovered()
	grant := newGrant(covered)
	token := s.enrollGrant("insurer", grant)
	grant.IncludesInputs = false
	tokenWithoutInputs := s.enrollGrant("customs", grant)
	s.StartTLS()
	require.Contains(t, s.readInput(tokenWithoutInputs, covered), "does not include inputs")
	mismatched := *covered
	mismatched.InputDigest[0]++
	require.Contains(t, s.readInput(token, &mismatched), "input_sha256 is not that of job_id")
}

func TestExcludedJobsNeitherFillNorTruncateASearch(t *testing.T) {
	s := newScopeServer(t)
	grant := newGrant(s.findCovered())
	token := s.enrollGrant("customs", grant)
	s.StartTLS()
	var expectedIDs []string
	for _, request := range slices.Backward(s.requests) {
		if request.Kernel == grant.Kernels[0] && request.Reference == grant.References[0] {
			expectedIDs = append(expectedIDs, s.formatID(request))
		}
	}
	require.Greater(t, len(expectedIDs), 1)
	ctx, cancel := s.newContext(token)
	defer cancel()
	for limit := 1; limit <= len(expectedIDs); limit++ {
		response, err := s.newRPCClient().FindJobs(ctx, &devicev1.FindJobsRequest{Reference: grant.References[0], Limit: uint32(limit)})
		require.NoError(t, err)
		var actualIDs []string
		for _, job := range response.GetJobs() {
			actualIDs = append(actualIDs, job.GetJobId())
		}
		require.Equal(t, expectedIDs[:limit], actualIDs)
		require.Equal(t, limit < len(expectedIDs), response.GetTruncated())
	}
}

func TestSeatEndsAnOpenFeedAtTheExpiry(t *testing.T) {
	t.Parallel()
	s := newScopeServer(t)
	grant := newGrant(s.findCovered())
	grant.ExpiryMs = uint64(time.Now().Add(500 * time.Millisecond).UnixMilli())
	ctx, cancel := s.newContext(s.enrollGrant("customs", grant))
	defer cancel()
	s.StartTLS()
	stream, err := devicev1connect.NewFeedServiceClient(s.Client(), s.URL).WatchResults(ctx, new(devicev1.WatchResultsRequest))
	require.NoError(t, err)
	for responseCount := 0; stream.Receive(); responseCount++ {
		require.Less(t, responseCount, 5, "heartbeats continue after the expiry")
	}
	require.ErrorContains(t, stream.Err(), "grant has expired")
}

// enrollGrant returns the token of a new reader with a grant of reference.
func (f *fixture) enrollGrant(reference string, lifetime time.Duration) string {
	reader := signer{record.Principal{Role: record.RoleReader, Name: "customs"}, readerKey}
	grant := &record.Grant{ReaderKey: record.GetPublicKey(readerKey), References: []string{reference}, ExpiryMs: uint64(time.Now().Add(lifetime).UnixMilli())}
	f.Log.SetKey(reader.principal, grant.ComputeCommitment(f.Manifest.ID()))
	time.Sleep(2 * deviceapitest.CommitDelay)
	return deviceprotocol.AppendGrant(f.formatToken(reader, 0), grant)
}

func TestExcludedJobSeemsAbsentInEachStateOfTheSeat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, excluded := f.newContext(f.enrollGrant("granted", time.Hour)), f.buildSubmission(nil, "other")
		_, err := f.submit(excluded)
		require.NoError(t, err)
		f.uploadInput(excluded.Request)
		for _, faults := range []deviceapitest.Faults{{}, {Stalled: true}, {CatchingUp: true}, {HasGap: true}, {ClaimsPruned: true}, {LacksKeys: true}} {
			f.Seats[0].SetFaults(faults)
			for _, waitMs := range []uint32{0, 5000} {
				var messages []string
				var durations []time.Duration
				for _, jobID := range []string{"owner0/camera/1", "owner0/camera/2", "owner0/unknown/1"} {
					startTime := time.Now()
					_, err := f.rpc.GetJob(ctx, &devicev1.GetJobRequest{JobId: jobID, WaitMs: waitMs})
					require.Error(t, err)
					messages, durations = append(messages, err.Error()), append(durations, time.Since(startTime).Truncate(time.Second))
				}
				require.Len(t, slices.Compact(messages), 1, "%+v", faults)
				require.Len(t, slices.Compact(durations), 1, "%+v", faults)
			}
		}
	})
}

func TestLongPollGivesNoOutcomeAfterTheExpiry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := f.newContext(f.enrollGrant("granted", 3*time.Second))
		var previous *record.Request
		for _, expectedCode := range []connect.Code{connect.CodeUnknown, connect.CodeUnauthenticated} {
			submission := f.buildSubmission(previous, "granted")
			previous = submission.Request
			time.AfterFunc(2*time.Second, func() {
				if _, err := f.submit(submission); err == nil {
					f.uploadInput(submission.Request)
				}
			})
			response, err := f.rpc.GetJob(ctx, &devicev1.GetJobRequest{JobId: f.Manifest.FormatJobID(previous.JobID), WaitMs: 10_000})
			require.Equal(t, expectedCode, connect.CodeOf(err)) // CodeOf(nil) is CodeUnknown.
			require.Equal(t, expectedCode == connect.CodeUnknown, response.GetJob().GetStatus() == "certified")
		}
	})
}
