package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// offensesVersion is the first snapshot version with the offenses.
	offensesVersion = 15
	// maxUnrecordedForgeries gives the seats at least that many contradictionIntervalMs to propose a forgery's evidence.
	maxUnrecordedForgeries = 16
	// maxOffenseLead is how many rounds or heights ahead of the log an offense may be. It covers what a seat accepts from
	// its peers. Without it, one record of a distant offense would exempt the accused for the whole epoch.
	maxOffenseLead = 8192
)

// offenses says which of one owner's offenses in this epoch the log may still record.
type offenses struct {
	// unrecordedForgeries holds the request digests of the newest reported contradictions. Those are of built-in
	// kernels only, which evidence alone does not show.
	unrecordedForgeries []record.Digest
	// nextRound and nextHeight follow those of the last recorded conflicting blocks and checkpoints.
	nextRound, nextHeight uint64
}

func (s *Scheduler) codeOffenses(c *codec.Codec) {
	for index := range s.accusations {
		accused := &s.accusations[index].offenses
		codec.List(c, "unrecorded forgeries", &accused.unrecordedForgeries, maxUnrecordedForgeries, (*record.Digest).Code)
		c.Uint64(&accused.nextRound)
		c.Uint64(&accused.nextHeight)
	}
}

func (o *offenses) addForgery(requestDigest record.Digest) {
	o.unrecordedForgeries = append(o.unrecordedForgeries[max(len(o.unrecordedForgeries)+1-maxUnrecordedForgeries, 0):], requestDigest)
}

// isUnrecordedOffense reports whether evidence, which is not verified yet, concerns an offense without a record.
func (s *Scheduler) isUnrecordedOffense(evidence *record.Evidence) bool {
	switch accused := &s.accusations[evidence.Accused].offenses; {
	case len(evidence.Blocks) > 0:
		round := evidence.Blocks[0].Header.Round
		return round >= accused.nextRound && round <= s.highestRound+maxOffenseLead
	case len(evidence.Checkpoints) > 0:
		height := evidence.Checkpoints[0].Checkpoint.Height
		return height >= accused.nextHeight && height <= s.output.height+maxOffenseLead
	default:
		return evidence.Forgery != nil && slices.Contains(accused.unrecordedForgeries, *evidence.GetRequestDigest())
	}
}

// markRecorded takes valid evidence.
func (o *offenses) markRecorded(evidence *record.Evidence) {
	switch evidence.Kind {
	case record.EvidenceConflictingBlocks:
		o.nextRound = evidence.Blocks[0].Header.Round + 1
	case record.EvidenceConflictingCheckpoints:
		o.nextHeight = evidence.Checkpoints[0].Checkpoint.Height + 1
	default:
		o.unrecordedForgeries = slices.DeleteFunc(o.unrecordedForgeries, func(digest record.Digest) bool { return digest == *evidence.GetRequestDigest() })
	}
}
