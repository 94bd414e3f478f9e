package mempool

import (
	"bytes"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
)

const (
	// deliveryTimeoutMs is the log time after which a payload counts as lost. An installed snapshot may have skipped its commit.
	deliveryTimeoutMs = 5000
	// reportRequestIntervalMs is the least log time between two requests for the workers' reports.
	reportRequestIntervalMs = 1000
)

// proposal is a payload that this process built.
type proposal struct {
	encoded []byte
	// entries is nil for an amendment.
	entries *payload.Payload
	// voteUnits and requestUnits are the most that the entries can cost.
	voteUnits, requestUnits int64
	deadlineMs              uint64
}

// inFlight holds the proposals that the log has not delivered, oldest first, with their totals.
type inFlight struct {
	proposals               []proposal
	voteUnits, requestUnits int64
}

func (f *inFlight) addProposal(added proposal) {
	f.proposals = append(f.proposals, added)
	f.voteUnits += added.voteUnits
	f.requestUnits += added.requestUnits
}

func (f *inFlight) removeProposal(index int) proposal {
	removed := f.proposals[index]
	f.proposals = slices.Delete(f.proposals, index, index+1)
	f.voteUnits -= removed.voteUnits
	f.requestUnits -= removed.requestUnits
	return removed
}

func (f *inFlight) hasAmendment() bool {
	return slices.ContainsFunc(f.proposals, func(sent proposal) bool { return sent.entries == nil })
}

// ApplyCommit takes each commit of the current epoch, with its deferrals and the seat's budget after it. It queues the
// deferred entries of this process again, ahead of newer ones. If needsReports is true, the log may lack
// reports that the mempool does not hold, and the caller must make the workers repeat theirs.
func (p *Mempool) ApplyCommit(commit *consensus.Commit, deferrals []scheduler.Deferral, budget scheduler.Budget) (needsReports bool) {
	p.applyChange(func(q *queues) {
		p.budget, p.clockMs = budget, commit.ClockMs
		foreignRounds := p.markDelivered(commit.Blocks)
		for _, deferral := range slices.Backward(deferrals) {
			switch {
			case deferral.Author != p.owner:
			case slices.Contains(foreignRounds, deferral.Round):
				p.hasLostReports = p.hasLostReports || hasReports(deferral.Entries)
			default:
				q.prependEntries(p.manifest.ID(), deferral.Entries)
			}
		}
		p.expireProposals()
		if needsReports = p.hasLostReports && p.clockMs >= p.nextReportRequestMs; needsReports {
			p.hasLostReports, p.nextReportRequestMs = false, p.clockMs+reportRequestIntervalMs
		}
	})
	return needsReports
}

// markDelivered returns the rounds of the owner's blocks whose payloads are not in flight. An earlier process or the
// holder of a leaked key may have built those, and nobody has verified their deferred entries. The caller holds the mutex.
func (p *Mempool) markDelivered(blocks []*consensus.Block) (foreignRounds []uint64) {
	for _, block := range blocks {
		if block.Header.Author != p.owner || len(block.Payload) == 0 {
			continue
		}
		if index := slices.IndexFunc(p.inFlight.proposals, func(sent proposal) bool { return bytes.Equal(sent.encoded, block.Payload) }); index >= 0 {
			p.inFlight.removeProposal(index)
		} else {
			foreignRounds = append(foreignRounds, block.Header.Round)
		}
	}
	return foreignRounds
}

// expireProposals releases the budget of lost payloads. It queues their enrollments and evidence again, which
// nobody else repeats and which the log applies at most once. The caller holds the mutex.
func (p *Mempool) expireProposals() {
	for len(p.inFlight.proposals) > 0 && p.inFlight.proposals[0].deadlineMs <= p.clockMs {
		if entries := p.inFlight.removeProposal(0).entries; entries != nil {
			p.queues.prependEntries(p.manifest.ID(), &payload.Payload{Enrollments: entries.Enrollments, Evidence: entries.Evidence})
			p.hasLostReports = p.hasLostReports || hasReports(entries)
		}
	}
}

func hasReports(entries *payload.Payload) bool {
	return len(entries.Votes)+len(entries.Declines)+len(entries.InputReports) > 0
}
