package intake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// fillBudget returns how many requests of owner with inputBytes fit.
func fillBudget(b *budget, owner record.Owner, inputBytes uint32, ownerSlots int64) (count int) {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: owner, Name: "camera"}}, Kernel: "cold-chain", InputBytes: inputBytes}
	for ; b.chargeRequest(&request, consortium.Manifest.ID().Hash(&request), ownerSlots, time.Now()); count++ {
		request.JobID.Sequence++
	}
	return count
}

func TestBudgetLimitsEachOwnerAlone(t *testing.T) {
	b := &budget{charges: map[record.Digest]charge{}}
	require.Equal(t, 72, fillBudget(b, 0, 1<<20, 8))
	require.Equal(t, 4096+8-72, fillBudget(b, 0, upload.MaxInlineBytes, 8), "large inputs do not block inline ones")
	require.Equal(t, 5, fillBudget(b, 1, 16<<20, 8), "the last input may exceed the limit")
	require.Equal(t, 64+2000, fillBudget(b, 2, 1<<20, 2000))
}

func TestFullBudgetRefusesUntilAJobLeavesIt(t *testing.T) {
	for name, release := range map[string]func(*harness, record.Digest){
		"outcome": func(h *harness, requestDigest record.Digest) {
			h.ApplyResult(&scheduler.Result{Records: []record.Record{&record.Outcome{RequestDigest: requestDigest}}}, h.height)
		},
		"skip": func(h *harness, requestDigest record.Digest) {
			h.ApplyResult(&scheduler.Result{Skips: []scheduler.Skip{{RequestDigest: requestDigest, Reason: scheduler.SkipDuplicate}}}, h.height)
		},
		"missed outcome": func(h *harness, _ record.Digest) {
			time.Sleep(chargeTimeout + time.Millisecond)
			h.RefuseExpired(h.height)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, nil, func(t *testing.T, h *harness) {
				requests := signRequests(2, record.Request{Kernel: "cold-chain", KernelVersion: 1, CostMs: 50, InputBytes: 1 << 20}, 0)
				h.budget.byteCounts[device.Owner] = baseByteLimit + byteLimitPerSlot*h.state.GetOwnerSlots() - 1
				require.Equal(t, []Code{Pending, Refused}, h.submit(requests...))
				h.commitMempool()
				requestDigest := consortium.Manifest.ID().Hash(&requests[0].Request)
				h.ApplyResult(&scheduler.Result{Skips: []scheduler.Skip{{Author: 1, RequestDigest: requestDigest, Reason: scheduler.SkipDuplicate}}}, h.height)
				verdict := h.Submit(requests[1:])[0]
				require.Equal(t, Refused, verdict.Code, "neither the ack nor a rival's copy frees the budget")
				require.Equal(t, budgetRetryAfter, verdict.RetryAfter)
				release(h, requestDigest)
				require.Equal(t, []Code{Pending}, h.submit(requests[1]))
			})
		})
	}
}

func TestRequestThatTheLogNeverTakesLeavesTheBudget(t *testing.T) {
	runHarness(t, nil, func(t *testing.T, h *harness) {
		require.Equal(t, []Code{Pending}, h.submit(signChain(1, "", 0)...))
		require.Len(t, h.budget.charges, 1)
		time.Sleep(answerTimeout)
		h.RefuseExpired(h.height)
		require.Equal(t, budget{charges: map[record.Digest]charge{}}, h.budget)
	})
}
