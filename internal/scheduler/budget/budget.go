// Package budget limits the work that one author's blocks cause at every seat.
package budget

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Each author has two buckets, which refill at these rates and hold one second's worth.
const (
	requestUnitsPerMs = 200
	voteUnitsPerMs    = 400
	// RequestCapacityUnits and VoteCapacityUnits are the spent units from which a bucket's entries are deferred.
	RequestCapacityUnits = 1000 * requestUnitsPerMs
	VoteCapacityUnits    = 1000 * voteUnitsPerMs
	// maxSpentUnits bounds an author's debt to a few seconds.
	maxSpentUnits = 800_000
)

// The prices of entries. One that has its effect costs 1 unless it is listed here.
const (
	IgnoredEntryUnits = 8
	// SkippedBytesPerUnit prices the CountOptionalBytes of a request that starts no job.
	SkippedBytesPerUnit = 32
	// IgnoredVoteUnits and IgnoredVoteBytesPerUnit price the signature check and the output of a vote that does not count.
	IgnoredVoteUnits        = 40
	IgnoredVoteBytesPerUnit = 16
	// SignatureUnits is the price of a section's first signature check.
	SignatureUnits = 4
	// KeyCheckUnits is the price of a new delegation, and of a vote under a key without one.
	KeyCheckUnits     = 200
	KeyChangeUnits    = 50
	WorkerStatusUnits = 20
	// SweptJobsPerUnit prices the scan of all open jobs after a busy worker is reported down.
	SweptJobsPerUnit = 4
	EvidenceUnits    = 2000
	ApprovalUnits    = 2000
	// RevocationUnits is what the author of a revocation pays. The revoking owner pays for the key changes.
	RevocationUnits = 500
	JunkUnits       = 20_000
	JunkEntryUnits  = 200
)

// The bytes of an output beyond record.MaxOutputBytes have these prices.
const (
	// LargeOutputBytesPerUnit applies to the author of each vote, whether that counts or not.
	LargeOutputBytesPerUnit = 128
	// OutputBytesPerMs and OutputCapacityBytes are the rate and the burst of each device owner's jobs.
	OutputBytesPerMs    = 2 << 10
	OutputCapacityBytes = 16 << 20
)

// ComputeLargeOutputUnits returns what a vote with output costs beyond the price of a small one.
func ComputeLargeOutputUnits(output []byte) int {
	return max(len(output)-record.MaxOutputBytes, 0) / LargeOutputBytesPerUnit
}

// ComputeIgnoredVoteUnits returns the further price of a vote with output that does not count.
func ComputeIgnoredVoteUnits(output []byte) int {
	return IgnoredVoteUnits + min(len(output), record.MaxOutputBytes)/IgnoredVoteBytesPerUnit
}

// CountOptionalBytes returns what the parameters, the reference, the named inputs and the seal add to the size of request.
func CountOptionalBytes(request *record.Request) int {
	return len(request.Parameters) + len(request.Reference) + request.NamedInputs.GetEncodedBytes() + len(request.Seal.Fields) + len(request.Seal.WrappedKeys)
}

// ComputeSkipUnits returns the further price of request if it starts no job.
func ComputeSkipUnits(request *record.Request) int {
	return IgnoredEntryUnits + CountOptionalBytes(request)/SkippedBytesPerUnit
}

// An entry seat that is short of budget refuses the devices of an owner whose submissions the log
// keeps skipping, so that they cannot spend the budget that other devices need.
const (
	skipDecayPerMs = 2
	maxSkipCount   = 2000
)

// Bucket counts spent units. A section is taken whole while any budget is left, so a bucket can go into debt.
type Bucket struct {
	spentUnits int64
}

// ChargeUnits spends units.
func (b *Bucket) ChargeUnits(units int) { b.spentUnits = min(b.spentUnits+int64(units), maxSpentUnits) }

// GetSpentUnits returns the units that log time has not refilled yet.
func (b *Bucket) GetSpentUnits() int64 { return b.spentUnits }

// Budget is that of one author.
type Budget struct {
	// Requests pays for submissions, enrollments and evidence; Votes for all other entries.
	Requests, Votes Bucket
	// skipCounts holds the recently skipped submissions of each device owner.
	skipCounts [record.OwnerCount]int64
}

// Code lists the fields.
func (b *Budget) Code(c *codec.Codec) {
	c.Int64(&b.Requests.spentUnits)
	c.Int64(&b.Votes.spentUnits)
	for index := range b.skipCounts {
		c.Int64(&b.skipCounts[index])
	}
}

// RefillBuckets applies stepMs of log time.
func (b *Budget) RefillBuckets(stepMs int64) {
	b.Requests.spentUnits = max(b.Requests.spentUnits-stepMs*requestUnitsPerMs, 0)
	b.Votes.spentUnits = max(b.Votes.spentUnits-stepMs*voteUnitsPerMs, 0)
	for index := range b.skipCounts {
		b.skipCounts[index] = max(b.skipCounts[index]-stepMs*skipDecayPerMs, 0)
	}
}

// AllowsRequests reports whether Requests has units left.
func (b *Budget) AllowsRequests() bool { return b.Requests.spentUnits < RequestCapacityUnits }

// AllowsVotes reports whether Votes has units left.
func (b *Budget) AllowsVotes() bool { return b.Votes.spentUnits < VoteCapacityUnits }

// ChargeSkip charges for a request that started no job.
func (b *Budget) ChargeSkip(request *record.Request) {
	deviceOwner := request.JobID.Device.Owner
	b.Requests.ChargeUnits(ComputeSkipUnits(request))
	b.skipCounts[deviceOwner] = min(b.skipCounts[deviceOwner]+1, maxSkipCount)
}

// IsDrainedBy reports whether the author should refuse the devices of deviceOwner.
func (b *Budget) IsDrainedBy(deviceOwner record.Owner) bool {
	return b.Requests.spentUnits > RequestCapacityUnits/2 && b.skipCounts[deviceOwner] > maxSkipCount*3/4
}
