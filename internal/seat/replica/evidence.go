package replica

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// A ledger lookup fails while the index is rebuilt, or until a gap is backfilled. It is repeated every
// lookupRetryInterval, at most maxLookupCount times.
const (
	lookupRetryInterval = time.Second
	maxLookupCount      = 600
)

// findingKey is the unit in which the log limits evidence records.
type findingKey struct {
	accused record.Owner
	kind    record.EvidenceKind
}

// finding is cheating whose evidence is not yet in the mempool.
type finding struct {
	buildEvidence func() (*record.Evidence, error)
	lookupCount   int
}

// EvidenceProposer turns what a seat sees of cheating into evidence for its next block.
type EvidenceProposer struct {
	verifier *certificate.Verifier
	state    *State
	mempool  *mempool.Mempool
	ledger   *ledger.Ledger
	logger   *slog.Logger
	// reported wakes Run.
	reported chan struct{}

	mutex sync.Mutex
	// findings holds the newest finding of each key, so those against one owner never displace another's.
	findings map[findingKey]finding // guarded by mutex
}

// NewEvidenceProposer returns a proposer. Call Run to make it work.
func NewEvidenceProposer(m *manifest.Manifest, state *State, pool *mempool.Mempool, seatLedger *ledger.Ledger, logger *slog.Logger) *EvidenceProposer {
	return &EvidenceProposer{
		verifier: certificate.NewVerifier(m), state: state, mempool: pool, ledger: seatLedger, logger: logger,
		reported: make(chan struct{}, 1), findings: map[findingKey]finding{},
	}
}

// ReportEvidence takes complete evidence. It never blocks.
func (p *EvidenceProposer) ReportEvidence(evidence *record.Evidence) {
	p.addFinding(findingKey{evidence.Accused, evidence.Kind}, func() (*record.Evidence, error) { return evidence, nil })
}

// ReportContradictions takes the contradictions of an entry that is in the ledger. It never blocks.
func (p *EvidenceProposer) ReportContradictions(contradictions []scheduler.Contradiction) {
	for _, contradiction := range contradictions {
		p.addFinding(findingKey{contradiction.Accused, record.EvidenceForgedVote}, func() (*record.Evidence, error) {
			return p.buildForgedVoteEvidence(contradiction)
		})
	}
}

func (p *EvidenceProposer) addFinding(key findingKey, buildEvidence func() (*record.Evidence, error)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.findings[key] = finding{buildEvidence: buildEvidence}
	select {
	case p.reported <- struct{}{}:
	default:
	}
}

// Run proposes evidence until ctx ends.
func (p *EvidenceProposer) Run(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if hasFailure := p.proposeFindings(); hasFailure {
			retry = time.After(lookupRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-p.reported:
		case <-retry:
		}
	}
}

// proposeFindings tries each finding once, and keeps those whose lookup failed.
func (p *EvidenceProposer) proposeFindings() (hasFailure bool) {
	p.mutex.Lock()
	taken := maps.Clone(p.findings)
	clear(p.findings)
	p.mutex.Unlock()
	for key, current := range taken {
		err := p.proposeFinding(key, current)
		if err == nil {
			continue
		}
		if current.lookupCount++; current.lookupCount == maxLookupCount {
			p.logger.Warn("the ledger lacks the records for evidence of a forged vote", "accused", key.accused, "error", err)
			continue
		}
		hasFailure = true
		p.mutex.Lock()
		if _, isReplaced := p.findings[key]; !isReplaced {
			p.findings[key] = current
		}
		p.mutex.Unlock()
	}
	return hasFailure
}

func (p *EvidenceProposer) proposeFinding(key findingKey, current finding) error {
	var needed bool
	p.state.ReadScheduler(func(state *scheduler.Scheduler) { needed = state.NeedsEvidence(key.accused, key.kind) })
	if !needed {
		return nil
	}
	evidence, err := current.buildEvidence()
	// Invalid evidence is junk, which would get this seat restricted.
	if err == nil && p.verifier.VerifyEvidence(evidence) == nil {
		p.mempool.QueueEvidence(evidence)
	}
	return err
}

func (p *EvidenceProposer) buildForgedVoteEvidence(contradiction scheduler.Contradiction) (*record.Evidence, error) {
	forged, err := p.ledger.ProveCountedVote(contradiction.VoteHeight, contradiction.Accused, contradiction.RequestDigest)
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
	forgery := &record.Forgery{Vote: forged, Outcome: job.Certificate.Outcome}
	return &record.Evidence{Kind: record.EvidenceForgedVote, Accused: contradiction.Accused, Forgery: forgery, Request: &job.Certificate.Request}, nil
}
