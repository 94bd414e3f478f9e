package scheduler

import (
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

// This file reads the snapshots of the releases. It keeps the principals, the workers, the budgets, the evidence, the penalties and the
// jobs. It skips the estimates, which the present rules do not have.

const (
	// The second and third releases have versions from minEstimatesVersion to maxEstimatesVersion.
	minEstimatesVersion = 12
	maxEstimatesVersion = 27
	// confirmedDelaysVersion is the first with the confirmed waits and the observed slowdowns, and orderingVersion with each job's ordering time.
	confirmedDelaysVersion = 14
	orderingVersion        = 18
	// directJobsVersion is that of the only release with direct certificates.
	directJobsVersion = 50
	// skippedRowBytes is the size of a row of standing.
	skippedRowBytes = (2*record.OwnerCount + 2) * 8
)

func skipBytes(c *codec.Codec, byteCount int) { c.Fixed(make([]byte, byteCount)) }

// decodeRow reads a row of standing, in which skippedBytes follow each score. Only a forgery raised one above standing.MissScore.
func (s *Scheduler) decodeRow(c *codec.Codec, skippedBytes int, rowCounts *[record.OwnerCount]int) {
	for owner := range record.Owner(record.OwnerCount) {
		var score int64
		c.Int64(&score)
		skipBytes(c, skippedBytes)
		if rowCounts[owner] += countTrue(score > standing.MissScore); rowCounts[owner] == record.OwnerCount {
			s.standing.MarkForger(owner)
		}
	}
}

func (s *Scheduler) decodeVersion1(c *codec.Codec) {
	s.codeCounters(c)
	skipBytes(c, record.OwnerCount*12*8) // Admission.
	var rowCounts [record.OwnerCount]int
	for owner := range record.Owner(record.OwnerCount) {
		author, accused := &s.authors[owner], &s.accusations[owner]
		author.budget.Code(c)
		c.Uint64(&author.lastRound)
		c.Bool(&s.fleet.Groups[owner].IsSilent)
		s.decodeRow(c, 2+3*8, &rowCounts)
		skipBytes(c, 13*8+2) // Rates, run times and flags.
		c.Int64(&author.lastBlockMs)
		skipBytes(c, 3*8) // Budgets for extensions.
		c.Int64(&accused.nextContradictionMs)
		skipBytes(c, 8) // Assigned cost.
		accused.codeEvidence(c)
		s.decodeMembers(c, owner, 1, func(w *fleet.Worker, c *codec.Codec) {
			w.CodeIdentity(c)
			skipBytes(c, record.OwnerCount*(1+8)) // Avoidance.
		})
	}
}

func (s *Scheduler) decodeWithEstimates(c *codec.Codec, version uint8) {
	s.codeCounters(c)
	skipBytes(c, 1) // Oversubscription.
	for index := range s.accounts.Owners {
		var penaltyMs int64
		skipBytes(c, 4*8) // Backlogs and certified work.
		if c.Int64(&penaltyMs); penaltyMs > 0 {
			s.accounts.Owners[index].Penalize()
		}
	}
	for kernelCount := c.Length("users' kernels", 0, math.MaxInt32); kernelCount > 0 && c.Err() == nil; kernelCount-- {
		skipBytes(c, len(record.Digest{})+8+record.OwnerCount*skippedRowBytes)
	}
	if version >= confirmedDelaysVersion {
		skipBytes(c, (4+record.OwnerCount)*8)
	}
	if version >= offensesVersion {
		s.codeOffenses(c)
	}
	var rowCounts [record.OwnerCount]int
	for owner := range record.Owner(record.OwnerCount) {
		author, accused := &s.authors[owner], &s.accusations[owner]
		author.budget.Code(c)
		c.Uint64(&author.lastRound)
		c.Int64(&author.lastBlockMs)
		skipBytes(c, 2*8) // Hedges and shadows.
		c.Int64(&accused.nextContradictionMs)
		skipBytes(c, 1) // The last shadow's owner.
		accused.codeEvidence(c)
		s.decodeRow(c, 8, &rowCounts)
		skipBytes(c, 2*8) // The row's job counts.
		c.Int64(&s.directories[owner].reservedCount)
		c.Bool(&s.fleet.Groups[owner].IsSilent)
		skipBytes(c, 4*8) // Assigned cost.
		s.decodeMembers(c, owner, version, func(w *fleet.Worker, c *codec.Codec) {
			w.CodeIdentity(c)
			c.Uint16(&w.SlowdownPercent)
			w.Kernels.Code(c)
			skipBytes(c, record.OwnerCount) // Late runs.
		})
	}
}

// decodeWithEstimates leaves wakeMs at 0, so that the first commit reviews the job.
func (j *job) decodeWithEstimates(c *codec.Codec, version uint8) {
	j.codeIdentity(c)
	skipBytes(c, 8) // The predicted end.
	c.Int64(&j.firstVoteMs)
	skipBytes(c, (3+countTrue(version >= orderingVersion))*8+3) // Delays, timers, the shortage and the input's flags.
	j.retryMs, j.shortage = neverMs, record.ReasonWorkerDown
	j.codeRuns(c, func(r *run) {
		skipBytes(c, 2) // The score's state, and whether the run is awaited.
		c.Bool(&r.isShadow)
		r.verdict = verdictExempt
		skipBytes(c, 3) // Further flags.
		r.codeResult(c)
		skipBytes(c, 2*8) // The predicted wait and run time.
	})
}

// decodeWithDirectState skips what a direct job had. That release closed each one before its epoch ended.
func (j *job) decodeWithDirectState(c *codec.Codec) {
	const voterBytes = 3 + len(record.PublicKey{}) + len(record.Nonce{}) + 1
	codec.Optional(c, "direct state", new(*struct{}), func(_ *struct{}, c *codec.Codec) {
		skipBytes(c, record.VoteQuorum*voterBytes+3*8+1+record.OwnerCount) // The voters, the ack, and the closes.
	})
	j.code(c)
}

func codeBatch(batch *payload.RelayBatch, c *codec.Codec, version uint8) {
	if version == directJobsVersion {
		batch.DecodeWithNonces(c)
	} else {
		batch.Code(c)
	}
}
