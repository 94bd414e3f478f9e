package replica

import (
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// prefetchBurstBytes is how far one author's checked payloads may run ahead of its delivered ones.
const prefetchBurstBytes = 256 << 10

// A busy author may run ahead by a further creditedCommitCount of its deliveries, up to maxCreditBytes.
// Otherwise a slow log stops the checks of its blocks, and every seat must then do them in its commit, which slows the log further.
// An honest author has no more requests undelivered than maxCreditBytes.
const (
	creditedCommitCount = 16
	maxCreditBytes      = 8 * consensus.MaxPayloadBytes
)

// prefetchLimiter bounds the signatures that are checked ahead of their commit. The scheduler's budget
// alone does not: it is charged at delivery, and the blocks of a flooding author are never delivered.
// What it skips is checked by the commit, if the budget allows. It is safe for concurrent use.
type prefetchLimiter struct {
	authors [record.OwnerCount]struct {
		lacksRequestBudget, lacksVoteBudget atomic.Bool
		// aheadBytes grows with each checked payload, and falls with each delivery.
		aheadBytes atomic.Int64
	}
}

// admitBlock returns which parts of block's payload are worth checking now.
func (p *prefetchLimiter) admitBlock(block *consensus.Block) scheduler.Budget {
	author, sizeBytes := &p.authors[block.Header.Author], int64(len(block.Payload))
	if author.aheadBytes.Load() >= prefetchBurstBytes {
		return scheduler.Budget{}
	}
	author.aheadBytes.Add(sizeBytes)
	return scheduler.Budget{Requests: !author.lacksRequestBudget.Load(), Votes: !author.lacksVoteBudget.Load()}
}

func (p *prefetchLimiter) setBudget(author record.Owner, budget scheduler.Budget) {
	p.authors[author].lacksRequestBudget.Store(!budget.Requests)
	p.authors[author].lacksVoteBudget.Store(!budget.Votes)
}

// addCommit credits each author with twice its delivered bytes. The excess pays for blocks that were
// never delivered, and lets an applier that trails a busy log still find the signatures checked.
func (p *prefetchLimiter) addCommit(commit *consensus.Commit) {
	var deliveredBytes [record.OwnerCount]int64
	for _, block := range commit.Blocks {
		deliveredBytes[block.Header.Author] += int64(len(block.Payload))
	}
	for author, sizeBytes := range deliveredBytes {
		if aheadBytes := &p.authors[author].aheadBytes; sizeBytes > 0 {
			aheadBytes.Add(-min(2*sizeBytes, max(aheadBytes.Load()+min(creditedCommitCount*sizeBytes, maxCreditBytes), 0)))
		}
	}
}
