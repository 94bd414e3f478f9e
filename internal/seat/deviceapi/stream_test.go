package deviceapi_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

func TestStreamAnswersEachCase(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, first := f.openStream(), f.buildSubmission(nil, "first")
		stream.sendQueries(first)
		stream.requireKinds(deviceprotocol.AnswerAck)
		f.Log.AddReplica(first.Request.JobID, 6, record.ReasonOverdue)
		stream.requireKinds(deviceprotocol.AnswerExtension)
		f.requireSubscriptionCount(1)
		f.uploadInput(first.Request)
		stream.requireKinds(deviceprotocol.AnswerOutcome)

		stream.sendQueries(first)
		stream.requireKinds(deviceprotocol.AnswerAck, deviceprotocol.AnswerExtension, deviceprotocol.AnswerOutcome)
		stream.sendQueries(f.buildCollection(f.device, 0, first.Request.JobID))
		stream.requireKinds(deviceprotocol.AnswerFullAck, deviceprotocol.AnswerExtension, deviceprotocol.AnswerOutcome)

		other := f.buildSubmission(nil, "other")
		afterOther := f.buildSubmission(other.Request, "")
		stream.sendQueries(other, afterOther, f.buildSubmission(afterOther.Request, ""))
		answers := stream.requireKinds(deviceprotocol.AnswerConflict, deviceprotocol.AnswerWrongPrevious, deviceprotocol.AnswerGap)
		require.Equal(t, *first.Request, answers[0].Ack.Record.Request)
		require.Equal(t, *first.Request, answers[1].Ack.Record.Request)
		require.EqualValues(t, 2, answers[2].Sequence)

		f.Log.Prune()
		stream.sendQueries(first)
		stream.requireKinds(deviceprotocol.AnswerArchived)
		f.requireSubscriptionCount(0)
	})
}

func TestStreamShowsNothingWithoutAuthorization(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		stream, submission := f.openStream(), f.buildSubmission(nil, "")
		id, unsigned := submission.Request.JobID, submission
		stream.sendQueries(submission)
		stream.requireKinds(deviceprotocol.AnswerAck)
		unsigned.Signature[0] ^= 1
		for _, query := range []deviceprotocol.Query{
			unsigned,
			f.buildCollection(f.device, 1, id),
			f.buildCollection(f.enroll(1, record.RoleReader, "rival"), 0, id),
			f.buildCollection(f.enroll(0, record.RoleWorker, "worker"), 0, id),
			f.buildCollection(signer{record.Principal{Role: record.RoleReader, Name: "unknown"}, f.device.key}, 0, id),
		} {
			stream.sendQueries(query)
			stream.requireKinds(deviceprotocol.AnswerUnauthorized)
		}
		f.requireSubscriptionCount(0)
	})
}

func TestOfferToUploadBeforeTheAckIsAPlainSubmission(t *testing.T) {
	for _, kind := range []deviceprotocol.QueryKind{deviceprotocol.QuerySubmitEarly, deviceprotocol.QuerySubmitFromHome} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				submission, stream := f.buildSubmission(nil, ""), f.openStream()
				submission.Kind = kind
				unsigned := submission
				unsigned.Signature[0] ^= 1
				stream.sendQueries(unsigned)
				stream.requireKinds(deviceprotocol.AnswerUnauthorized)
				stream.sendQueries(submission)
				stream.requireKinds(deviceprotocol.AnswerAck)
				f.uploadInput(submission.Request)
				stream.requireKinds(deviceprotocol.AnswerOutcome)
			})
		})
	}
}

func TestRevocationEndsOpenSubscriptions(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		submission := f.buildSubmission(nil, "")
		revoked, kept := f.enroll(0, record.RoleReader, "revoked"), f.enroll(0, record.RoleReader, "kept")
		deviceStream, revokedStream, keptStream := f.openStream(), f.openStream(), f.openStream()
		revokedStream.sendQueries(f.buildCollection(revoked, 0, submission.Request.JobID))
		keptStream.sendQueries(f.buildCollection(kept, 0, submission.Request.JobID))
		deviceStream.sendQueries(submission)
		deviceStream.requireKinds(deviceprotocol.AnswerAck)
		revokedStream.requireKinds(deviceprotocol.AnswerFullAck)
		keptStream.requireKinds(deviceprotocol.AnswerFullAck)

		f.Log.SetKey(revoked.principal, record.PublicKey{})
		f.Log.SetKey(f.device.principal, record.GetPublicKey(kept.key))
		f.uploadInput(submission.Request)
		deviceStream.requireKinds(deviceprotocol.AnswerUnauthorized)
		revokedStream.requireKinds(deviceprotocol.AnswerUnauthorized)
		keptStream.requireKinds(deviceprotocol.AnswerOutcome)
	})
}

func TestNotifyRefusesOnlyUnackedSubmissions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, acked := f.openStream(), f.buildSubmission(nil, "")
		waiting := f.buildSubmission(acked.Request, "")
		stream.sendQueries(acked)
		stream.requireKinds(deviceprotocol.AnswerAck)
		f.Log.SetStalled(true)
		stream.sendQueries(waiting)
		f.requireSubscriptionCount(2)
		for _, query := range []deviceprotocol.Query{acked, waiting} {
			f.Seats[0].API.Notify(query.Request.JobID, intake.Verdict{Code: intake.Refused, RetryAfter: time.Second, Reason: "stalled"})
		}
		expected := deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, Tag: waiting.Tag, RetryAfterMs: 1000, Reason: "stalled"}
		require.Equal(t, expected, stream.requireKinds(deviceprotocol.AnswerRefused)[0])

		stream.sendQueries(deviceprotocol.Query{Kind: deviceprotocol.QueryCancel, Tag: acked.Tag})
		f.requireSubscriptionCount(0)
	})
}

func TestRecordPublishedBeforeVerdictIsDelivered(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.Seats[0].SetFaults(deviceapitest.Faults{VerdictDelay: 3 * deviceapitest.CommitDelay})
		stream := f.openStream()
		stream.sendQueries(f.buildSubmission(nil, ""))
		stream.requireKinds(deviceprotocol.AnswerAck)
	})
}

func TestMalformedMessageEndsStream(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for expected, queries := range map[connect.Code][]byte{
			connect.CodeInvalidArgument:   {0, 1, 9},
			connect.CodeResourceExhausted: make([]byte, 2*deviceprotocol.MaxQueryBatchBytes),
		} {
			stream := f.openStream()
			_ = stream.Send(&devicev1.ExchangeRequest{Queries: queries}) // Receive reports why the stream ended.
			_, err := stream.Receive()
			require.Equal(t, expected, connect.CodeOf(err))
		}
	})
}

func TestInvalidFrameOrIdleTimeClosesConnection(t *testing.T) {
	for name, test := range map[string]struct {
		kind          uint8
		body          []byte
		expectedDelay time.Duration
	}{
		"unknown kind":    {deviceprotocol.FrameBatch + 1, []byte{0, 0}, 0},
		"malformed batch": {deviceprotocol.FrameBatch, []byte{0, 1, 9}, 0},
		"oversized batch": {deviceprotocol.FrameBatch, make([]byte, deviceprotocol.MaxQueryBatchBytes+1), 0},
		"idle":            {deviceprotocol.FrameBatch, []byte{0, 0}, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				conn, err := transport.Dial(t.Context(), f.Network, f.Seats[0].Address, deviceprotocol.FrameProtocol, nil, f.Manifest.Owners[0].SeatTLSKey)
				require.NoError(t, err)
				start := time.Now()
				require.NoError(t, conn.Send(test.kind, test.body))
				_, _, err = conn.Receive(deviceprotocol.MaxResponseBytes)
				require.Error(t, err)
				require.Equal(t, test.expectedDelay, time.Since(start))
				synctest.Wait()
				require.Zero(t, f.Seats[0].API.GetStats().OpenStreams)
			})
		})
	}
}

func TestClientThatDoesNotReadIsDroppedAndDelaysNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.buildSubmission(nil, "")
		_, err := f.submit(first)
		require.NoError(t, err)
		slow, batch := f.openStream(), slices.Repeat([]deviceprotocol.Query{f.buildCollection(f.device, 0, first.Request.JobID)}, deviceprotocol.MaxBatchQueries)
		for index := range batch {
			batch[index].Tag = uint32(index)
		}
		go func() {
			for count := 0; count < 1000 && slow.trySend(batch...) == nil; count++ {
				time.Sleep(time.Millisecond)
			}
		}()
		time.Sleep(time.Second)
		require.Less(t, f.Seats[0].API.GetStats().Collections, uint64(10*deviceprotocol.MaxBatchQueries))

		other := f.openStream()
		other.sendQueries(first)
		other.requireKinds(deviceprotocol.AnswerAck)
		f.uploadInput(first.Request)
		other.requireKinds(deviceprotocol.AnswerOutcome)
		require.Zero(t, f.Seats[0].API.GetStats().SlowStreams)

		time.Sleep(10 * time.Second)
		stats := f.Seats[0].API.GetStats()
		require.Equal(t, deviceapi.Stats{OpenStreams: 1, SlowStreams: 1, Submissions: 2, Collections: stats.Collections, Answers: stats.Answers}, stats)
	})
}

func TestIdleStreamIsClosed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openStream()
		f.openStream().sendQueries(f.buildSubmission(nil, ""))
		time.Sleep(6 * time.Minute)
		require.EqualValues(t, 1, f.Seats[0].API.GetStats().OpenStreams)
	})
}

func TestInvalidSignaturesAreRateLimited(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const batchCount = 32
		query := f.buildCollection(f.device, 1, f.buildSubmission(nil, "").Request.JobID)
		stream, startedAt := f.openStream(), time.Now()
		for range batchCount {
			stream.sendQueries(slices.Repeat([]deviceprotocol.Query{query}, deviceprotocol.MaxBatchQueries)...)
			stream.requireKinds(slices.Repeat([]deviceprotocol.AnswerKind{deviceprotocol.AnswerUnauthorized}, deviceprotocol.MaxBatchQueries)...)
		}
		require.Greater(t, time.Since(startedAt), 7*time.Second)
	})
}

// Each answer from the ledger retains whole entries, so a backlog of them must not be built at once.
func TestAnswersToLookupsAreWrittenInSmallBatches(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		stream, first := f.openStream(), f.buildSubmission(nil, "first")
		stream.sendQueries(first)
		stream.requireKinds(deviceprotocol.AnswerAck)
		queries := slices.Repeat([]deviceprotocol.Query{f.buildCollection(f.device, 0, first.Request.JobID)}, 100)
		for index := range queries {
			queries[index].Tag += uint32(index)
		}
		stream.sendQueries(queries...)
		for remaining := len(queries); remaining > 0; remaining -= 8 {
			stream.requireKinds(slices.Repeat([]deviceprotocol.AnswerKind{deviceprotocol.AnswerFullAck}, min(remaining, 8))...)
		}
	})
}

func TestSubmissionThatIsCanceledWhileItWaitsGetsNoAnswer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Seats[0].SetFaults(deviceapitest.Faults{WindowFull: true})
		stream, first := f.openStream(), f.buildSubmission(nil, "first")
		second := f.buildSubmission(first.Request, "second")
		stream.sendQueries(first, second)
		synctest.Wait()
		stream.sendQueries(deviceprotocol.Query{Kind: deviceprotocol.QueryCancel, Tag: first.Tag})
		require.Equal(t, second.Tag, stream.requireKinds(deviceprotocol.AnswerRefused)[0].Tag)
	})
}

func TestFullWindowOfOneOwnerDelaysNoOtherOwnerOnTheStream(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Seats[0].SetFaults(deviceapitest.Faults{FullWindows: [record.OwnerCount]bool{1: true}})
		stream, first, waiting := f.openStream(), f.buildSubmission(nil, "first"), f.buildSubmission(nil, "waiting")
		waiting.Tag, waiting.Request.JobID.Device.Owner = 100, 1
		stream.sendQueries(first, waiting)
		stream.requireKinds(deviceprotocol.AnswerAck)
		stream.sendQueries(f.buildSubmission(first.Request, "second"))
		stream.requireKinds(deviceprotocol.AnswerAck)
		require.Equal(t, waiting.Tag, stream.requireKinds(deviceprotocol.AnswerRefused)[0].Tag)
	})
}

func TestFullWindowRefusesNewRequestsUncheckedAndAnswersLoggedOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, first := f.openStream(), f.buildSubmission(nil, "first")
		stream.sendQueries(first)
		stream.requireKinds(deviceprotocol.AnswerAck)
		f.Seats[0].SetFaults(deviceapitest.Faults{WindowFull: true})
		forged, startedAt := f.buildSubmission(first.Request, "second"), time.Now()
		forged.Signature[0]++
		stream.sendQueries(first, forged)
		answers := stream.requireKinds(deviceprotocol.AnswerRefused, deviceprotocol.AnswerAck)
		require.Equal(t, forged.Tag, answers[0].Tag)
		require.Positive(t, answers[0].RetryAfterMs)
		require.Less(t, time.Since(startedAt), time.Second)
	})
}

func TestBacklogOfOneOwnerUsesUpNoOtherOwnersQueries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const backlogCount = 40 * deviceprotocol.MaxBatchQueries
		f.Seats[0].SetFaults(deviceapitest.Faults{FullWindows: [record.OwnerCount]bool{1: true}})
		stream, waiting, startedAt := f.openStream(), f.buildSubmission(nil, ""), time.Now()
		waiting.Request.JobID.Device.Owner = 1
		queries := append(slices.Repeat([]deviceprotocol.Query{waiting}, backlogCount), f.buildSubmission(nil, ""))
		for index := range queries {
			queries[index].Tag = uint32(index + 1)
		}
		go func() {
			for batch := range slices.Chunk(queries, deviceprotocol.MaxBatchQueries) {
				_ = stream.trySend(batch...) // An error shows as a missing answer.
			}
		}()
		counts := map[deviceprotocol.AnswerKind]int{}
		for counts[deviceprotocol.AnswerAck] == 0 || counts[deviceprotocol.AnswerRefused] < backlogCount {
			message, err := stream.Receive()
			require.NoError(t, err)
			var batch deviceprotocol.AnswerBatch
			require.NoError(t, codec.Decode(message.GetAnswers(), &batch))
			for _, answer := range batch {
				if counts[answer.Kind]++; answer.Kind == deviceprotocol.AnswerAck {
					require.LessOrEqual(t, time.Since(startedAt), 2*deviceapitest.CommitDelay)
					require.Positive(t, counts[deviceprotocol.AnswerRefused], "the backlog has a bound")
				}
			}
		}
	})
}
