package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// This file reads a snapshot of rules version 1. It keeps the principals, the workers, the budgets, the evidence and the
// scores, whose scale is about the same. It drops the learned rates and timers, which the present rules do not have.

func skipBytes(c *codec.Codec, byteCount int) { c.Fixed(make([]byte, byteCount)) }

func (s *Scheduler) decodeVersion1(c *codec.Codec) {
	s.codeCounters(c)
	skipBytes(c, record.OwnerCount*12*8) // Admission.
	for owner := range record.Owner(record.OwnerCount) {
		author, accused := &s.authors[owner], &s.accusations[owner]
		author.budget.Code(c)
		c.Uint64(&author.lastRound)
		c.Bool(&s.fleet[owner].IsSilent)
		for workerOwner := range record.Owner(record.OwnerCount) {
			var score int64
			c.Int64(&score)
			s.standings[owner].SetScoreMicros(workerOwner, score)
			skipBytes(c, 2+3*8) // Flags, miss rate and percentiles.
		}
		skipBytes(c, 13*8+2) // Rates, run times and flags.
		c.Int64(&author.lastBlockMs)
		skipBytes(c, 3*8) // Budgets for extensions.
		c.Int64(&accused.nextContradictionMs)
		skipBytes(c, 8) // Assigned cost.
		accused.codeEvidence(c)
		s.decodeMembers(c, owner, func(w *fleet.Worker, c *codec.Codec) {
			w.CodeIdentity(c)
			skipBytes(c, record.OwnerCount*(1+8)) // Avoidance.
		})
	}
}
