package replica

import (
	"context"
	"errors"
	"log/slog"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// maxQueuedFindings bounds the findings that wait. Dropping one loses nothing that matters: the log
// records one piece of evidence of a kind against an owner in each interval.
const maxQueuedFindings = 64

// EvidenceProposer turns what a seat sees of cheating into evidence for its next block.
type EvidenceProposer struct {
	verifier *certificate.Verifier
	state    *State
	mempool  *mempool.Mempool
	ledger   *ledger.Ledger
	logger   *slog.Logger

	contradictions chan scheduler.Contradiction
	evidence       chan *record.Evidence
}

// NewEvidenceProposer returns a proposer. Call Run to make it work.
func NewEvidenceProposer(m *manifest.Manifest, state *State, pool *mempool.Mempool, seatLedger *ledger.Ledger, logger *slog.Logger) *EvidenceProposer {
	return &EvidenceProposer{
		verifier: certificate.NewVerifier(m), state: state, mempool: pool, ledger: seatLedger, logger: logger,
		contradictions: make(chan scheduler.Contradiction, maxQueuedFindings),
		evidence:       make(chan *record.Evidence, maxQueuedFindings),
	}
}

// ReportEvidence takes complete evidence. It never blocks.
func (p *EvidenceProposer) ReportEvidence(evidence *record.Evidence) {
	select {
	case p.evidence <- evidence:
	default:
	}
}

// ReportContradictions takes the contradictions of an entry that is in the ledger. It never blocks.
func (p *EvidenceProposer) ReportContradictions(contradictions []scheduler.Contradiction) {
	for _, contradiction := range contradictions {
		select {
		case p.contradictions <- contradiction:
		default:
		}
	}
}

// Run proposes evidence until ctx ends.
func (p *EvidenceProposer) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case evidence := <-p.evidence:
			p.propose(evidence)
		case contradiction := <-p.contradictions:
			if evidence, err := p.buildForgedVoteEvidence(contradiction); err != nil {
				p.logger.Debug("the ledger lacks the votes for evidence of a forged vote", "error", err)
			} else {
				p.propose(evidence)
			}
		}
	}
}

func (p *EvidenceProposer) propose(evidence *record.Evidence) {
	var needed bool
	p.state.ReadScheduler(func(state *scheduler.Scheduler) { needed = state.NeedsEvidence(evidence.Accused, evidence.Kind) })
	// Invalid evidence is junk, which would get this seat restricted.
	if needed && p.verifier.VerifyEvidence(evidence) == nil {
		p.mempool.QueueEvidence(evidence)
	}
}

func (p *EvidenceProposer) buildForgedVoteEvidence(contradiction scheduler.Contradiction) (*record.Evidence, error) {
	forged, err := p.ledger.FindSignedVote(contradiction.VoteHeight, contradiction.Accused, contradiction.RequestDigest)
	if err != nil {
		return nil, err
	}
	job, err := p.ledger.FindJob(contradiction.JobID)
	if err != nil {
		return nil, err
	}
	if job.Certificate == nil {
		return nil, errors.New("job has no certificate")
	}
	votes := append([]record.SignedVote{forged}, job.Certificate.Votes...)
	return &record.Evidence{Kind: record.EvidenceForgedVote, Accused: contradiction.Accused, Votes: votes}, nil
}
