package scheduler

import (
	"crypto/sha256"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// This file covers the jobs whose kernels declare outputs above record.MaxOutputBytes. The state holds only the digests
// of their outputs, and the vote that completes a quorum brings the bytes.

// outputAccount is one device owner's charge for the bytes of outputs beyond record.MaxOutputBytes. An open job reserves
// its kernel's limit, and its outcome replaces that with the real size.
type outputAccount struct {
	// debtBytes drains at budget.OutputBytesPerMs.
	debtBytes int64
	// reservedBytes follows from the open jobs.
	reservedBytes int64
}

func (t *tracker) codeOutputAccounts(c *codec.Codec) {
	for index := range t.outputAccounts {
		c.Int64(&t.outputAccounts[index].debtBytes)
	}
}

func (t *tracker) drainOutputDebts(stepMs int64) {
	for index := range t.outputAccounts {
		account := &t.outputAccounts[index]
		account.debtBytes = max(account.debtBytes-min(stepMs, DeadlineMs)*budget.OutputBytesPerMs, 0)
	}
}

// getExtraOutputBytes returns by how much an output of request may exceed record.MaxOutputBytes.
func (s *Scheduler) getExtraOutputBytes(request *record.Request) int64 {
	return int64(s.manifest.FindKernel(request.Kernel, request.KernelVersion).GetMaxOutputBytes() - record.MaxOutputBytes)
}

// checkOutputQuota admits request if its owner's account can reserve its output.
func (s *Scheduler) checkOutputQuota(request *record.Request) (retryAfterMs uint32, admitted bool) {
	account, extraBytes := &s.jobs.outputAccounts[request.JobID.Device.Owner], s.getExtraOutputBytes(request)
	if extraBytes == 0 || account.debtBytes+account.reservedBytes+extraBytes <= budget.OutputCapacityBytes {
		return 0, true
	}
	return budgetRetryAfterMs, false
}

// chargeOutput takes the outcome of j. A job that failed after a vote pays for its limit, since the log took those bytes too.
func (t *tracker) chargeOutput(j *job, outcome *record.Outcome) {
	if outcome.Status == record.StatusCertified {
		t.outputAccounts[j.DeviceOwner].debtBytes += int64(max(len(outcome.Output)-record.MaxOutputBytes, 0))
	} else if j.hasVote() {
		t.outputAccounts[j.DeviceOwner].debtBytes += j.extraOutputBytes
	}
}

func (j *job) allowsOutput(output []byte) bool {
	return int64(len(output)) <= record.MaxOutputBytes+j.extraOutputBytes
}

// getOutputKey returns what j.outputs holds for output.
func (j *job) getOutputKey(output []byte) []byte {
	if j.extraOutputBytes == 0 {
		return output
	}
	digest := sha256.Sum256(output)
	return digest[:]
}

// getCertifiedOutput returns a copy of output, which is that of j.outputs[outputIndex].
func (j *job) getCertifiedOutput(outputIndex uint8, output []byte) []byte {
	if j.extraOutputBytes == 0 {
		return j.outputs[outputIndex]
	}
	return append([]byte(nil), output...)
}
