package intake

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	consortium = testconsortium.New()
	device     = record.DeviceID{Owner: 0, Name: "camera"}
	deviceKey  = testconsortium.DeriveKey("camera")
)

// harness runs an Intake of seat 0 against a real scheduler and mempool, in a synctest bubble.
type harness struct {
	*Intake
	state    *scheduler.Scheduler
	pool     *mempool.Mempool
	height   uint64
	notified map[uint64]Verdict
}

func runHarness(t *testing.T, policy placement.Policy, test func(*testing.T, *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{state: scheduler.New(consortium.Manifest), notified: map[uint64]Verdict{}}
		h.pool = mempool.New(consortium.Manifest, 0, consortium.SigningKeys[0], func() {})
		if policy == nil {
			var err error
			policy, err = placement.New("", placement.Options{})
			require.NoError(t, err)
		}
		h.Intake = New(Config{
			Manifest: consortium.Manifest, Policy: policy, Logger: slog.New(slog.DiscardHandler), Queue: h.pool.QueueSubmissions,
			ReadLog: func(read func(*scheduler.Scheduler, uint64)) { read(h.state, h.height) },
			Notify:  func(jobID record.JobID, verdict Verdict) { h.notified[jobID.Sequence] = verdict },
		})
		h.enrollFleet()
		h.SetOutage("")
		go h.Run(t.Context())
		test(t, h)
	})
}

func (h *harness) commit(payloads map[record.Owner][]byte) *scheduler.Result {
	synctest.Wait()
	h.height++
	commit := scheduler.Commit{Height: h.height, ClockMs: h.height}
	for author := range record.Owner(record.OwnerCount) {
		commit.Blocks = append(commit.Blocks, scheduler.Block{Author: author, Round: h.height, Payload: payload.Parse(consortium.Manifest, author, payloads[author])})
	}
	result := h.state.Apply(commit)
	h.ApplyResult(result, h.height)
	return result
}

func (h *harness) takePayload() []byte {
	synctest.Wait()
	return h.pool.TakePayload(1<<20, false)
}

func (h *harness) commitMempool() *scheduler.Result {
	return h.commit(map[record.Owner][]byte{0: h.takePayload()})
}

func (h *harness) enrollFleet() {
	payloads := map[record.Owner][]byte{}
	for owner := range record.Owner(record.OwnerCount) {
		entries := payload.Payload{
			Enrollments: []payload.Enrollment{
				{Enrollment: record.Enrollment{Principal: record.Principal{Owner: owner, Role: record.RoleWorker, Name: "w"}, Key: record.GetPublicKey(testconsortium.DeriveKey(fmt.Sprint(owner)))}},
				{Enrollment: record.Enrollment{Principal: record.Principal{Owner: owner, Role: record.RoleDevice, Name: device.Name}, Key: record.GetPublicKey(deviceKey)}},
			},
			WorkerStatuses: []payload.WorkerStatus{{Worker: record.WorkerID{Owner: owner}, Address: "127.0.0.1:7100", Slots: 4, State: payload.WorkerUp}},
		}
		payloads[owner] = entries.Append(nil)
	}
	h.commit(payloads)
}

// signChain returns a device's first count requests, signed for seat.
func signChain(count int, reference string, seat record.Owner) []Request {
	return signRequests(count, record.Request{Kernel: "cold-chain", KernelVersion: 1, CostMs: 1000, Reference: reference}, seat)
}

func signRequests(count int, request record.Request, seat record.Owner) (requests []Request) {
	id := consortium.Manifest.ID()
	var previous record.Digest
	for index := range count {
		request.JobID, request.PreviousDigest = record.JobID{Device: device, Sequence: uint64(index + 1)}, previous
		previous = id.Hash(&request)
		signed := record.SignedRequest{Request: request, Signature: id.Sign(deviceKey, &record.Submission{RequestDigest: previous, EntrySeat: seat})}
		requests = append(requests, Request{SignedRequest: signed})
	}
	return requests
}

func (h *harness) submit(requests ...Request) (codes []Code) {
	for _, verdict := range h.Submit(requests) {
		codes = append(codes, verdict.Code)
	}
	return codes
}

func TestRequestsEnterTheLogOnceAndInOrder(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		chain := signChain(4, "a", 0)
		require.Equal(t, []Code{Pending, Pending, Pending, Gap}, h.submit(chain[0], chain[1], chain[0], chain[3]))
		result := h.commitMempool()
		require.Empty(t, result.Skips)
		require.Len(t, result.Records, 2)
		require.Equal(t, []Code{Logged, Pending}, h.submit(chain[1], chain[2]))

		h.commitMempool()
		time.Sleep(2 * answerTimeout)
		h.RefuseExpired(h.height)
		require.Empty(t, h.notified)
		require.Empty(t, h.waiting)
		require.Equal(t, newChainSet(), h.chains)
	})
}

func TestSignatureMustBeForThisSeatAndKey(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		unknown := signChain(1, "a", 0)[0]
		unknown.Request.JobID.Device.Name = "unknown"
		require.Equal(t, []Code{Unauthorized, Unauthorized, Pending}, h.submit(signChain(1, "a", 1)[0], unknown, signChain(1, "a", 0)[0]))
	})
}

func TestChainThatLostToAnotherSeatGetsTheHead(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		lost := signChain(2, "a", 0)
		require.Equal(t, []Code{Pending, Pending}, h.submit(lost...))
		winner := payload.Payload{Submissions: []payload.Submission{{SignedRequest: signChain(1, "b", 1)[0].SignedRequest, DeviceKey: record.GetPublicKey(deviceKey)}}}
		h.commit(map[record.Owner][]byte{1: winner.Append(nil)})
		require.Equal(t, []Code{Logged, WrongPrevious}, h.submit(lost...))

		h.commitMempool()
		require.Equal(t, map[uint64]Verdict{2: {Code: WrongPrevious, Sequence: 1, Height: h.height}}, h.notified)
	})
}

func TestOverloadIsRefusedBeforeTheLog(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		verdicts := h.Submit(signChain(1000, "a", 0))
		require.Equal(t, Pending, verdicts[0].Code)
		require.Equal(t, Refused, verdicts[999].Code)
		require.Positive(t, verdicts[999].RetryAfter)
		require.Empty(t, h.commitMempool().Skips)
	})
}

// A forged request gets Unauthorized only if its signature is checked.
func TestOwnerAtCapacityIsRefusedBeforeTheSignatureCheck(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		chain, forged := signChain(1000, "a", 0), signChain(1000, "a", 1)
		require.Equal(t, Refused, h.submit(chain...)[999])
		require.Equal(t, []Code{Pending, Unauthorized, Refused}, h.submit(chain[0], forged[0], forged[999]))
		h.commitMempool()
		require.Equal(t, []Code{Logged, Refused}, h.submit(chain[0], forged[999]))
		time.Sleep(capacityMemory)
		require.Equal(t, []Code{Unauthorized}, h.submit(forged[999]))
	})
}

func TestWaitingRequestsAreRefusedWhenTheLogStalls(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		chain := signChain(3, "a", 0)
		h.submit(chain[0])
		finalHeight := h.height
		h.commitMempool()
		h.submit(chain[1])
		h.RefuseExpired(finalHeight)
		require.Empty(t, h.notified)

		time.Sleep(answerTimeout)
		h.RefuseExpired(finalHeight)
		require.Equal(t, Refused, h.notified[1].Code, "logged, but its checkpoint is not final")
		require.Equal(t, Refused, h.notified[2].Code)
		h.SetOutage("stalled")
		require.Equal(t, []Code{Logged, Refused, Refused}, h.submit(chain...))
	})
}

func TestOutageRefusesWaitingRequestsEarly(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		require.Equal(t, []Code{Pending}, h.submit(signChain(1, "a", 0)...))
		time.Sleep(outageAnswerTimeout)
		h.RefuseExpired(h.height)
		require.Empty(t, h.notified)
		h.SetOutage("stalled")
		h.RefuseExpired(h.height)
		require.Equal(t, Refused, h.notified[1].Code)
	})
}

type policyFunc func(jobs []placement.Job) ([]placement.Proposal, error)

func (f policyFunc) Propose(_ context.Context, _ *placement.View, jobs []placement.Job) ([]placement.Proposal, error) {
	return f(jobs)
}

func TestFailingPolicyDoesNotLoseAJob(t *testing.T) {
	for _, policy := range []policyFunc{
		func([]placement.Job) ([]placement.Proposal, error) { return nil, errors.New("crashed") },
		func([]placement.Job) ([]placement.Proposal, error) { return nil, nil },
		func([]placement.Job) ([]placement.Proposal, error) {
			return []placement.Proposal{{Replicas: []record.WorkerID{{Owner: 200}}}}, nil
		},
	} {
		runHarness(t, policy, func(t *testing.T, h *harness) {
			h.submit(signChain(1, "a", 0)...)
			require.Len(t, h.commitMempool().Records[0].(*record.Assignment).Replicas, record.VoteQuorum)
			require.Equal(t, uint64(1), h.GetStats().PolicyErrors)
		})
	}
}

func TestFirstRequestWithAPreviousDigestGetsTheExpectedSequence(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		first, id := signChain(1, "", 0), consortium.Manifest.ID()
		first[0].Request.PreviousDigest = record.Digest{1}
		first[0].Signature = id.Sign(deviceKey, &record.Submission{RequestDigest: id.Hash(&first[0].Request)})
		require.Equal(t, []Verdict{{Code: Gap, Sequence: 1, Height: h.height}}, h.Submit(first))
		require.Equal(t, Verdict{Code: Gap, Sequence: 1}, convertSkip(scheduler.Skip{Reason: scheduler.SkipWrongPrevious}))
	})
}

func TestEachRequestIsCountedByItsLastVerdict(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		chain := signChain(2, "", 0)
		require.Equal(t, []Code{Pending}, h.submit(chain[0]))
		h.commitMempool()
		require.Equal(t, []Code{Pending}, h.submit(chain[1]))
		skip := scheduler.Skip{Reason: scheduler.SkipRefused, JobID: chain[1].Request.JobID, RequestDigest: consortium.Manifest.ID().Hash(&chain[1].Request)}
		h.ApplyResult(&scheduler.Result{Skips: []scheduler.Skip{skip}}, h.height)
		require.Equal(t, []Code{Pending}, h.submit(chain[1]))
		time.Sleep(2 * answerTimeout)
		h.RefuseExpired(h.height)
		require.Equal(t, [Unauthorized + 1]uint64{Pending: 1, Refused: 2}, h.GetStats().Verdicts)
	})
}

func TestReplayOfARequestThatTheLogSkippedIsMarkedAsReadmitted(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		chain := signChain(3, "a", 0)
		h.submit(chain[0])
		h.takePayload() // Its block is never committed.
		h.submit(chain[1])
		require.Len(t, h.commitMempool().Skips, 1)
		time.Sleep(2 * answerTimeout)
		h.RefuseExpired(h.height)
		for index, verdict := range h.Submit(chain) {
			require.True(t, verdict.IsNew)
			require.Equal(t, index < 2, verdict.IsReadmitted)
		}
	})
}

// costPolicy proposes the worker whose index is the job's cost.
type costPolicy struct{}

func (costPolicy) Propose(_ context.Context, _ *placement.View, jobs []placement.Job) (proposals []placement.Proposal, _ error) {
	time.Sleep(time.Millisecond)
	for _, job := range jobs {
		proposals = append(proposals, placement.Proposal{Replicas: []record.WorkerID{{Owner: 1, Index: uint16(job.CostMs)}}})
	}
	return proposals, nil
}

func TestRelaysShareThePolicysCallsWithSubmissions(t *testing.T) {
	runHarness(t, costPolicy{}, func(t *testing.T, h *harness) {
		var answers [][]uint16
		request := func(jobs ...placement.Job) {
			h.RequestProposals(jobs, func(proposals []placement.Proposal) {
				var indexes []uint16
				for _, proposal := range proposals {
					indexes = append(indexes, proposal.Replicas[0].Index)
				}
				answers = append(answers, indexes)
			})
		}
		request(placement.Job{CostMs: 1})
		synctest.Wait()
		request(placement.Job{CostMs: 2}, placement.Job{CostMs: 3})
		h.submit(signChain(1, "", 0)...)
		request(make([]placement.Job, maxRelayJobs)...)
		request(placement.Job{CostMs: 4})
		time.Sleep(2 * time.Millisecond)
		entries, err := payload.Decode(h.takePayload())
		require.NoError(t, err)
		require.EqualValues(t, 1000, entries.Submissions[0].Proposal.Replicas[0].Index)
		require.Equal(t, [][]uint16{{1}, {2, 3}, {4}}, answers)
	})
}
