package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/seat/replica"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// proposeAmendment queues signed for the seat's next block, if the log would count it now.
func (s *seat) proposeAmendment(ctx context.Context, signed *record.SignedAmendment) error {
	if err := s.amendmentRate.Wait(ctx); err != nil {
		return err
	}
	err := cmp.Or(s.state.CheckAmendment(signed, time.Now()), s.requireStaged(&signed.Amendment))
	if err == nil {
		s.mempool.QueueAmendment(signed)
	} else if !errors.Is(err, executor.ErrAccepted) {
		return err
	}
	return nil
}

// requireStaged fails unless the seat could run the rules of amendment, as its proposal would claim.
func (s *seat) requireStaged(amendment *record.Amendment) error {
	var next manifest.Definition
	if err := codec.Decode(amendment.Manifest, &next); err != nil || next.RulesVersion <= manifest.RulesVersion {
		return err
	}
	staged, err := s.directory.readStagedBinary()
	if err == nil && staged.RulesVersion != next.RulesVersion {
		err = fmt.Errorf("this seat has not staged rules version %d; stage it, or submit through a seat that has", next.RulesVersion)
	}
	return err
}

// newApplier returns an applier that passes to run the amendments of the rules that this seat has not proposed.
func (s *seat) newApplier(run *epochRun) replica.Applier {
	return func(commit *consensus.Commit) executor.Step {
		step := s.state.Apply(commit)
		for _, proposal := range step.RulesProposals {
			// Only this goroutine sends. The submitter repeats a dropped proposal.
			if !proposal.HasProposed[s.config.Owner] && len(run.rulesProposals) < cap(run.rulesProposals) {
				run.rulesProposals <- proposal.Amendment
			}
		}
		return step
	}
}

// repeatRulesProposals proposes other seats' amendments to the rules that this seat has staged, until ctx ends.
func (s *seat) repeatRulesProposals(ctx context.Context, run *epochRun) {
	for {
		select {
		case <-ctx.Done():
			return
		case signed := <-run.rulesProposals:
			if s.requireStaged(&signed.Amendment) == nil {
				_ = s.proposeAmendment(ctx, signed) // The amendment may have expired.
			}
		}
	}
}
