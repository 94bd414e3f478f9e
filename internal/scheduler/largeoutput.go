package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// This file covers the jobs whose kernels declare outputs above record.MaxOutputBytes. The state holds only the digests
// of their outputs, and so may a vote. Only the one that completes a quorum must bring the bytes.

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

// canReserveOutput reports whether the account of the request's owner has room for its output.
func (s *Scheduler) canReserveOutput(request *record.Request) bool {
	account, extraBytes := &s.jobs.outputAccounts[request.JobID.Device.Owner], s.getExtraOutputBytes(request)
	return extraBytes == 0 || account.debtBytes+account.reservedBytes+extraBytes <= budget.OutputCapacityBytes
}

// chargeOutput takes the outcome of j.
func (t *tracker) chargeOutput(j *job, outcome *record.Outcome) {
	t.outputAccounts[j.DeviceOwner].debtBytes += int64(max(len(outcome.Output)-record.MaxOutputBytes, 0))
}

// allowsOutput reports whether vote can count with its output, or without it.
func (j *job) allowsOutput(vote *payload.Vote) bool {
	if vote.OmitsOutput() {
		return j.extraOutputBytes > 0 && !j.isCompletedBy(vote.OutputDigest)
	}
	return int64(len(vote.Output)) <= record.MaxOutputBytes+j.extraOutputBytes
}

// isCompletedBy reports whether a further vote for outputDigest would certify j.
func (j *job) isCompletedBy(outputDigest record.Digest) bool {
	outputIndex := j.findOutput(outputDigest[:])
	return !j.hasEnded && outputIndex >= 0 && j.countVotesFor(uint8(outputIndex)) == record.VoteQuorum-1
}

// getOutputKey returns what j.outputs holds for the output of vote.
func (j *job) getOutputKey(vote *payload.Vote) []byte {
	if j.extraOutputBytes == 0 {
		return vote.Output
	}
	digest := vote.GetOutputDigest()
	return digest[:]
}

// setCountedOutput gives the record of a job's first vote for an output that output. Only the outcome holds a large one.
func (s *Scheduler) setCountedOutput(j *job, vote proposedVote) {
	switch {
	case vote.IsLarge() || vote.OmitsOutput():
		if s.output.LargeOutputDigests == nil {
			s.output.LargeOutputDigests = map[record.Digest]record.Digest{}
		}
		s.output.LargeOutputDigests[vote.counted.Commitment] = vote.GetOutputDigest()
	case j.findOutput(j.getOutputKey(vote.Vote)) < 0:
		vote.counted.Output = vote.Output
	}
}

// getCertifiedOutput returns a copy of output, which is that of j.outputs[outputIndex].
func (j *job) getCertifiedOutput(outputIndex uint8, output []byte) []byte {
	if j.extraOutputBytes == 0 {
		return j.outputs[outputIndex]
	}
	return append([]byte(nil), output...)
}
